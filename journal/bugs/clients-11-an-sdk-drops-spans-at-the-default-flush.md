# clients-11: at the default flush delay, an SDK drops a quarter of 2,000 spans a second

Status: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** Of 80,000 spans that the Python SDK made in 40 s with its default settings, 59,791 arrived.

**Cause.** Flushes of under 128 KiB came up to 650 ms apart, to save requests. The SDK has one batch of 512 in flight, so waiting made no flush larger, and its queue ran over.

**Fix.** There are two rules.

- A write of 256 lines or spans or more never waits for more to come. That holds beside a trickle of other writes, which would hide the SDK from the second rule.
- If nothing came in the last 325 ms of three waits in a row, the next 30 or so flushes do not wait. That is for senders of small writes that await each reply, such as a Collector without batches.

Acting on a single such wait raised the bill for five writes a second, at random times, from $79 a month to $222.
Flushing after each 100 ms without a write was rejected by arithmetic: it would double the flushes for twenty writes a second that come at random.
A sender of small writes that awaits each reply, beside a steady trickle of others, still waits up to 650 ms each time. Nothing tells it from the trickle.

**Test.** internal/ingest: `TestASenderThatAwaitsEachReplyIsNotHeldToTheSmallInterval`.

**Cost.** With the Python SDK at its defaults, on the `s3` profile, all 80,000 spans arrive where 59,871 did. That load's requests cost $168 a month in place of $128.
A zone with ten such batches a second pays as one with `--flush-interval 100ms` does, which is about $480.
Five or twenty small writes a second, at random times, cost $79 and $82, where they cost $79 and $81.

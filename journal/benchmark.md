# A benchmark that checks every answer without storing a row

## The problem

At scale 0.1 the fleet sends 590,000 rows and about 185 MB of protobuf a second, and every one of
200 answers a second must be checked, for an hour, on the machine that also runs the cluster.
A second store that kept the rows would cost as much as Pail and need checking itself. Checking only
a few marker rows would be cheap, but would say nothing about the queries that are timed. Neither was built.

## What was chosen

Every row is a pure function of the seed, the instance and the second, so the only state is two
timestamps for each write: first sent and first acknowledged. That is 69 MB for an hour at scale 0.1.
The check computes the rows that a query selects and bounds the answer. Four things make this possible.

- **Counters have a closed form.** A value is a rate times (scrape number + slow wave + noise), so
  any sample can be had without those before it. The price: a counter's increments are noisy, but
  its total does not wander as a random walk would. Compression ratios measured on this data should be
  confirmed on real data.
- **`rate` is not monotonic in its samples**, so "only the certain writes" and "all possible writes"
  do not bound it. A series has few samples in doubt, so the check tries every subset of up to six. Past that, counts
  and sums keep their bounds, and other functions are checked only for having their points.
- **A full page of log lines says where it ends.** Only the lines since its oldest are generated
  again. Rare words are drawn for each batch and not for each line, so an hour of the largest service
  takes millions of draws and not tens of millions.
- **A trace id can be undone** into its flow, second and number, so any trace that a search returns can be rebuilt.

A plain `sum` over a service would have made the timed read's check nearly empty: the last 10 s of
every other instance are only possible, and their slack hides one missing write. Grouping by instance
makes the written instance's point exact. It also makes that answer larger, which counts against Pail.

## Measurements

On the 32-core development machine, shared with other work.

| | |
|---|---|
| Building and compressing one request (`BenchmarkRequest`): metrics, logs, traces | 149, 348 and 152 µs, or 0.52 cores at scale 0.1 |
| The whole generator at scale 0.1 for 15 s, against a server that discards writes after 300 ms | 1.84 cores, 0.29 GB |
| What the generator added to those 300 ms: p50, p99 | 2.1 and 5.1 ms, with a scheduling lag of 1.5 ms at p99 |
| Checking, after an hour at scale 0.1 (`BenchmarkCheck`): rule, panel, panel across all services | 0.28, 5.8 and 110 ms, or about 0.5 cores |

The server that discards everything drew violations in every class of query.

## What went wrong

- The first audit counted one random family for each service, which catches a single bad metrics
  write only by luck. It now also reads back 300 single writes.
- The test that plants a doubled metrics write drew no violation at first. The fault was not
  planted: Prometheus's engine, under the naive store, hid the second sample with the same timestamp.
  The naive store now shifts it by a millisecond. So a store on that engine can keep duplicates
  without any query showing them.

## Answers that no generator can judge alone

At scale 0.3, 10,185 of 172,000 answers were left undecided. One write that is given up makes a doubt of every later answer
that covers it. The merge had only a list of the hosts that each doubt rested on, and only for 300 doubts a part.

To judge one takes the answer itself and every part's acknowledgements, so `--answers-mb` hands on both. It is off by default, since
the reports grow by megabytes. Three parts at scale 0.01, with the store down for 35 s, gave up 1,600 operations and doubted 1,312
of 4,866 answers. The merge cleared them all in 0.2 s, from reports of at most 335 kB.

## The end of a long run

For one of 12 parts, after 15 minutes of scale 1, with a made-up history: the audit's 200 counts take 1.5 s to check, the
report's tally 0.1 s to make, and the process 0.3 GB. The nodes' time for the audit was not measured at that size. All parts ask about the same
50 busiest services, so each now asks in its own order, and many parts ask only two reads at a time.

Two things would not have held. A stand-in that hung cost each second's sample 5 s, so the report could come an hour late. And by then
a panel across all services takes 0.38 s to check, which is a core for each part, and a doubted one was checked three times. Now it is
twice, except for the 300 doubts that are kept.

## The audit of the whole fleet

With 24 generators at scale 1, most audits never ended. Two things grew, and the estimate above had missed both, because it timed neither a doubted graph nor the nodes.

**Rechecks.** One write that is given up makes a doubt of every graph that covers it, for an hour. The second check takes all other parts' writes as possible, and so tries 16 subsets at each step.
These are the cores that one of 24 parts needs after an hour, from made-up histories on a busy machine:

| Cores | Rules | Panels | Panels of all services |
|---|---|---|---|
| First check, before | 0.11 | 0.41 | 1.75 |
| With settled steps remembered | 0.10 | 0.06 | 0.28 |
| Second check of every answer, before. It had one core | 0.43 | 2.07 | 9.57 |
| With settled steps remembered, and two subsets where they give the same bounds | 0.18 to 0.32 | 0.41 | 0.50 |
| Also only of the answers and steps that failed, after an outage of a minute and with one part 25 s late | 0.00 | 0.05 | 0.22 |

Neither change loosens a bound. A step that is right if the other parts were prompt is also right if nothing is known of them. A remembered step rests only on writes that are 155 s old,
and a write that ends later than that voids all that is remembered. When every answer was wrong at every step, 95 s of load still left over three minutes of rechecks for one core. So they now take all cores once the load ends.

**The counts of lines.** A node counts a line by host in about 0.8 µs. After 80 minutes the largest service has 600 million, so its one read needed 480 core-seconds, and had 15 s.
The 50 busiest have 2.8 billion, which each of 24 parts asked for: 54,000 core-seconds. Cut into slices of a million rows and dealt to the parts, they need 2,300.

- Asking only for a part's own hosts was rejected, since the node reads the same lines for that.
- Counting a sample of the time was rejected, since it would miss a single lost write.
- A part that counts for the others cannot know their writes. So it waits until none can be in flight, and hands each doubted count to the merge, which has all acknowledgements.

Three parts at scale 0.015, with the store down for 36 s, gave up 14,040 operations. Their audits took 25 s, and the merge cleared all 2,219 doubts in 0.7 s. The time at scale 1 is computed, not measured.

**The count of rows after a restore** made two strong reads for each instance, eight at a time, and each read of lines scanned its whole service. It now divides lines by time, and takes eight instances' samples at once.
With the audit before it, that took 21 s where it had taken 46, at scale 0.01 on two cores. It then had 64 reads in flight and drew some 429s, so their number now follows the cores. It is bound by the nodes' CPU, at about 20 µs a row.

## The mixed fleet

The standard fleet has only plain remote write, and a few queries for each service. `--mixed` adds what real senders have, and draws every part of a query.

The hard part was a pair. Pail joins two servers by their spacings, and promises no exact answer at a failover. Copying that logic into the check would have tested nothing. So the fleet has two kinds of pair that the documented rules do decide.
One scrapes at different moments and misses nothing, so the answer is its first server's. The other has equal samples, and a first server that is late or down, so the answer is their union.
A series is unbounded only within seven scrapes of a write that is overdue or was given up. The audit names the replica label, and stays exact even then.

The first run on real nodes had two false alarms. Where the second server had one sample of a new series and the first server one, 15 s later, Pail could not know the interval and showed only one. That is the stated limit of a failover, and such a lone sample is now only possible.
A later run had two more. The first server had only its first and third scrape, and the second its first and second. By the documented rule the second then scrapes twice as often and is used, so a read with the token of that third scrape lacked it for a second. The check now allows that too, while the first server has no two scrapes in a row.
With twelve times the usual queries on a store of 22 minutes, all of 16,974 answers were then right.

It has no OTLP deltas, native histograms, `histogram_quantile` or binary operators. Its check does not look at warnings.

# recovery-5: under load, 208 nodes on six cores can take over a minute to serve after they all restart

Status: partly fixed

**Found by** the test of recovery under load.

**How it showed.** All nodes are killed and started again while the load goes on. The last served 72 to 138 s after it was started. [The runs](../recovery-under-load.md) were on one machine.

**Cause.** Starting and the senders' retries fill the cores, and two things then made nearly every ingester flush by itself. Its lanes, connections and tiny commits kept the cores full, and the leader had over 400 lanes to survey on a tenth of a core.

- A new ingester went by the roster in the bucket, which named only the dead. It shook hands with the new process at each of their addresses, and so came to itself.
- A starved sender took each flusher that was slow to shake hands for silent, and went on to the next. After three late hand-overs it flushed alone.

**Fix.** A new ingester holds its writes until a roster lists it, for up to 3 s, or 30 s while it is starved. A starved one stays with the crew and the two next in line until they fail or are dead.
It counts a hand-over as lost only if that hung until it failed, and reaches past those that cannot commit six times more slowly. With both, the three runs took 76, 40 and 31 s. Neither did it alone.

**Tests.** `TestANewSenderWaitsAWhileForARosterThatListsIt` and `TestAStarvedSenderFlushesByItselfOnlyOnceTheFlushersAreDead`, in internal/ingest.

**Cost.** An ingester that is starved and cut off, and is not among the first of its zone, commits nothing for 9 s, and in a large zone for up to 27 s. It used to take about one.
If only its rows are lost while its pings pass, that is about 45 s. The last two figures come from the timers, and were not measured. A new ingester that reaches no leader holds its first writes.

**What is left.** One run of three still missed the minute. Each new node still shakes hands with about 40 dead ones, to find the leader and to learn whether it is cut off. The leader can be too slow to keep the lead.

**Attempt.** A sender was also made to stay with the first flushers until its first commit, starved or not. That took 35 and 37 s, but a new node that was cut off then needed 4 s for its first write, and four tests of the simulation failed. It was not kept.
Earlier, only the turn to flushing alone was taken from starved ingesters. That took 75 s.

**Test.** `PAIL_KNOWN_BUGS=fail go test -tags long -timeout 30m ./lab/check -run RestartOfAll -nodes 208 -scale 0.015`, on six cores. It now fails only in some runs.

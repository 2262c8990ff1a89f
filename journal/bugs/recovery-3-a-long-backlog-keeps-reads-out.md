# recovery-3: after ten minutes without query nodes, reads stay refused for minutes

Status: partly fixed

**Found by** the test of recovery under load, in its first run at full length.

**How it shows.** Twelve ingesters and eight query nodes of 512 MiB shared three cores of one machine with the stand-in and the load, which was 0.5% of the fleet. In calm the nodes took 0.9 cores. What they can carry was not measured.
Compilers shared those cores at times in the first run. The build was 37685c83, or in that run a little later.

| Loss | All nodes served after |
|---|---|
| Both owners of a shard | 4 s |
| A third of the nodes | 5 s |
| All nodes | 17 s |
| The bucket, for 30 s | 16 s |
| Every query node, for 2 minutes | 52 s, and 36 s in a second run |
| Every query node, for 10 minutes | Only 6 of 20 had after 3 minutes |

In the last run the nodes took about 2.2 cores throughout, and read about 30 times the bytes that were being committed. That is the backlog some nine times over. After 100 s, writes began to time out too.

That run's benchmark also reported 2,343 wrong answers, while none of its query nodes was running. Another program had taken a dead node's port. Launched clusters now have loopback addresses of their own, and no run since has had a wrong answer.
The next run, of d49ae16d, served after 115 s.

**Cause.** A shard serves once its node has read every commit of the backlog: here 11,700 of them, with 430 MB. That is finite work, and each run that was watched did end. The query nodes had two cores between them.
In the first 45 s, about two fifths of that went to fetching commits, a quarter to flushes, a tenth to the tails and a tenth to the collector. The nodes with the hot service's parts need about 19 s of CPU each, and get a quarter of a core while the others are busy.
And the others stayed busy, with work that nobody needed yet:

- A second replica waited for only the first flush of the backlog, and then loaded the rest itself. One of metrics did not wait at all.
- Every shard counted as stuck, being over 150 epochs behind. So the leader saw no shortage, named second replicas on nodes that were still loading, and moved shards.
- Both owners then flushed, and [the loser went on](k62-flushes-that-were-bound-to-be-rejected.md).

**Fix.** A second replica waits for as long as flushes keep coming, also one of metrics if the backlog is over 45 epochs. No shard is stuck until some query node has been there for five minutes.
`TestANewReplicaWaitsForAllTheFlushesOfALongBacklog` in internal/shard and `TestABacklogFromBeforeAllQueryNodesCameIsNotTakenForStuck` in internal/cluster/placement show those.

**Cost.** After a long outage a shard has one replica until its backlog is flushed.

**Attempt.** Those fixes did not shorten the recovery by more than runs differ. Each row is one run on three cores, from one saved backlog of ten minutes, until strong reads of all shards of metrics and logs were answered.

| Build | Seconds |
|---|---|
| Before | 118 |
| Second replicas wait for all flushes, but those of metrics only past 150 epochs | 105 |
| The fixes as they are | 121 |
| And no merge, no second replica, and no flush that memory does not need, while any shard with a backlog is unserved | 115 |

Second replicas still came to load after 10 to 30 s. Their servers were so short of CPU that a shard went for 30 s and more without a flush.
The last row was not kept. Its first 30 s shared the cores with a compiler, but its slowest node still had 2,300 commits to load after 80 s. The nodes drift thousands of commits apart, so their readers no longer have what the slow ones ask for.

[208 nodes on six cores](../recovery-under-load.md#ten-minutes-without-query-nodes), with three times that load, had not served after three minutes. The time grew with the outage, and fell with the spare CPU.

**Second fix.** Ingesters now compact while the query nodes are away, so [no backlog forms](../no-backlog.md). On 21 nodes the rules were quick again 30 s after an outage of ten minutes, and 50 s in a later run. After thirty minutes they took 100 s.
`TestNoBacklogFormsWhileEveryQueryNodeIsAway` in lab/sim shows it.

**What is left.** The test below has not been run since. If the ingesters have no CPU to spare, a backlog still forms. The query nodes now [drain it](../no-backlog.md#a-backlog-that-forms-all-the-same) and refuse no write for it, but slowly: with 399 epochs, on full and partly stolen cores, the rules were quick again after 330 s.

**Test.** `PAIL_KNOWN_BUGS=fail go test -tags long -timeout 30m ./lab/check -run LongLossOfEveryQueryNode -nodes 20 -scale 0.005`.

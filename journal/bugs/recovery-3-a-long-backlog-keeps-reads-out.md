# recovery-3: after ten minutes without query nodes, reads stay refused for minutes

Status: open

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

That run's benchmark also reported 2,343 wrong answers, all within 50 s in the middle of the outage, when none of its query nodes was running. Those that it quoted came from one port. Most likely another cluster on the machine had taken the port. The run was not repeated.

**Cause.** It is not known. Each commit of the backlog must be fetched and flushed before its shard serves, so the time grows with the outage.
But in a profile after the outage of 2 minutes, flushes had only a quarter of the query nodes' CPU. Replicas that load a tail beside its flush, and load again when shards move, are the first thing to look at.

**Fix.** None was tried.

**Test.** `PAIL_KNOWN_BUGS=fail go test -tags long -timeout 30m ./lab/check -run LongLossOfEveryQueryNode -nodes 20 -scale 0.005`.

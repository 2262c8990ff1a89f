# Recovery under load, on one machine

Every run here was made on **one machine**, an AMD EPYC of 32 cores whose other cores were busy, mostly with a load average of 70 to 160. The nodes, the stand-in for the store, the links between nodes and the load all shared the cores that are named.
So the store was short of CPU whenever the nodes were, which a real one is not. No write was lost and no answer was wrong in any run that came to its end. Runs that were stopped have no audit.

## 208 processes, on six cores

`go test -tags long ./lab/check -run ServiceReturnsUnderLoad -nodes 208 -scale 0.015`. Without losses, scale 0.02 passed, and the nodes took 2.6 cores. Scale 0.04 collapsed from the start, and was stopped after 100 s.
So 0.015 is about half of what they carry. Each figure is the seconds until every node had served, and the limit is 60.

| Loss | Before [recovery-4](bugs/recovery-4-waiting-ingesters-took-the-cores.md) | With its fix | And no starved node flushes alone for lost hand-overs |
|---|---|---|---|
| Both owners of a shard; their return | 7; 3 | not run | not run |
| A third of the nodes; their return | 9; **86** | 22; 26 | not run |
| All nodes | **87** | **72** | **75** |
| The bucket, for 30 s | **over 180** | 29 | not run |
| Every query node, for ten minutes | not run | not run | not run |

The second and third runs were stopped after their last loss. One more, before the fix, lost only the bucket and was stopped once it had been profiled.
The first also reported 22,801 errors of the benchmark's own: it had 4,096 operations in flight, or could not count the traffic. The test allows none, so at this scale it would fail for those alone.
The loss of all nodes is [recovery-5](bugs/recovery-5-hundreds-restart-slowly.md).

## 1,000 processes, on eight cores

One run of 669ab4f8, with `-nodes 1000 -scale 0.001`, **failed before its first loss.** All nodes were ready after 175 s. The ingesters took about 7 of the 8 cores throughout, and the lead changed five times.
Once the load began, the stand-in got a tenth of a core, and no longer answered a request for its counters. The run was stopped two minutes later, before the first visit to all nodes had ended.
So eight cores do not carry a thousand nodes, and nothing is known of their recovery. It is [FLE-1](bugs/fle-1-208-nodes-after-a-fault.md).

## 20 processes, on three cores

Ten minutes without query nodes took 115 s to get over. [recovery-3](bugs/recovery-3-a-long-backlog-keeps-reads-out.md) has that run and four more.

## Forty nodes, on three cores

These are all runs of [the check of forty nodes](../lab/check/README.md#forty-nodes) with 0f996f70, in their order. Each seed was drawn at random. Two ran at a time, on cores of their own.

| Seed | Nodes killed | Writes acknowledged | Reads answered | Violations |
|---|---|---|---|---|
| 581577654 | 129 | 78% | 56% | **19 `incident`** |
| 1503166627 | 129 | 77% | 58% | **5 `incident`** |
| 992904182 | 131 | 88% | 84% | none |
| 1508464540 | 168 | 83% | 63% | **1 `incident`** |
| 3218590688 | 130 | 84% | 74% | **1 `incident`** |

So one seed of five passed, and not three in a row. The incidents are nodes that had not served a minute after the last fault: [OVE-1](bugs/ove-1-forty-nodes-on-three-cores.md).
872a33df ran beside the third with the same seed, and passed with 88% and 87%. It was not run with the seeds that failed, so it is not known whether those or the machine made the difference.

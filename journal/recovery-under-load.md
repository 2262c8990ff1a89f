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
| Every query node, for ten minutes | not run | not run | not run; see below |

The second and third runs were stopped after their last loss. One more, before the fix, lost only the bucket and was stopped once it had been profiled.
The first also reported 22,801 errors of the benchmark's own: it had 4,096 operations in flight, or could not count the traffic. The test allows none, so at this scale it would fail for those alone.
The loss of all nodes is [recovery-5](bugs/recovery-5-hundreds-restart-slowly.md).

### What keeps a restart of all nodes slow

These are all the later runs, in their order, with `-losses all`. Each was stopped after that loss, so none has an audit. The changes are those of [recovery-5](bugs/recovery-5-hundreds-restart-slowly.md).

| Build | Seconds |
|---|---|
| c7f7d37b | **138** |
| A new ingester waits to be listed. A starved one never sends a late write again, uses suspects, and does not reach past the unable | 21 |
| Only the wait to be listed | **over 180** |
| Only a starved sender's staying with the first three | **73** |
| Both, as they are now | **76**, 40 |
| And a sender stays with the first three until its first commit | 35 without sending late writes again, 37 with |
| Both, with the other fixes up to 9578d3da but for its last | 31 |

Two more runs were stopped in their first minute or two to make room for these, and have no result.

### Ten minutes without query nodes

The last of those runs went on to lose every query node for ten minutes. Writes went on throughout, with a p99 of under 300 ms at the end, and left 2.7 GB in the bucket. Tests at a low priority shared the cores until the query nodes returned.
**Three minutes after their return, no node had served, and no shard had loaded its tail.** The run ended there. None of its 4,418 checked answers was wrong, and the benchmark had 8,396 errors for its limit of operations in flight.
The eight query nodes got 1 to 3 cores between them. With the cores full, writes at times took over 10 s, the lead changed, and a query node's lane was fenced under its flushes. It is [recovery-3](bugs/recovery-3-a-long-backlog-keeps-reads-out.md).

## 1,000 processes, on eight cores

One run of 669ab4f8, with `-nodes 1000 -scale 0.001`, **failed before its first loss.** All nodes were ready after 175 s. The ingesters took about 7 of the 8 cores throughout, and the lead changed five times.
Once the load began, the stand-in got a tenth of a core, and no longer answered a request for its counters. The run was stopped two minutes later, before the first visit to all nodes had ended.
A run with the fixes of recovery-5 was stopped after 210 s, when 817 nodes had begun to serve and the load had not begun. Those fixes touch only writes. Why it started more slowly is not known.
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

Two more seeds were drawn for a build just before 9578d3da, with the fixes of recovery-5, and ran side by side. A first pair was stopped within two minutes, because the build changed. No third was run.

| Seed | Nodes killed | Writes acknowledged | Reads answered | Violations |
|---|---|---|---|---|
| 2268255958 | 170 | 83% | 74% | none |
| 14728474 | 170 | 84% | 74% | none |

The build without those fixes was not run beside them, so it is not known whether the fixes or a quieter machine made the difference.

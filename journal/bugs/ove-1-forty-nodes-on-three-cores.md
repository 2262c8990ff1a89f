# OVE-1: forty nodes on three cores do not all serve within a minute of the last fault

Status: open

[The latest two runs](../recovery-under-load.md#forty-nodes-on-three-cores) passed, with the fixes of [recovery-5](recovery-5-hundreds-restart-slowly.md). Of the five before, one had.

**The check still fails when the machine's other cores are busy.** [The circle](../shared-cores.md) that left all forty nodes without service is mended. These are the runs of twelve minutes on three cores that were made for that.
In none was a write lost or an answer wrong. In the first, second and fourth the nodes' metrics were also read from outside, and in the first profiles were taken.

| Build | Seed | The other cores | Nodes killed | Writes acknowledged | Reads answered | Probes, of 120 | Violations |
|---|---|---|---|---|---|---|---|
| 41e36eb9, before the mends | 4260731638 | Less busy | 169 | 85% | 71% | All, the last after 33 s | none |
| Without the one door, the bar for suspects and the final rule for the leader | 4260731638 | Full | 127 | 80% | 61% | 17 | **40 `incident`** |
| Without the one door | 4260731638 | Full | | | | | Stopped within five minutes, once the run before had shown what was missing |
| The mends of 102344b7, on a slightly earlier base | 4260731638 | Full | 169 | 85% | 64% | All, the last after 60 s | none |
| 102344b7 | 1413499663, which is new | Full | 129 | 82% | 64% | 113 | **4 `incident`** |
| 102344b7 | 4260731638 | Full | 169 | 86% | 62% | Not counted | **1 `incident`** |

The pass with the mends had no time to spare. Its last fault was a restart of all nodes. In the last minute of the last run, about 90 reads a second were answered, but the checker saw medians of 7 to 16 s for them, so a probe had few tries.
The checker gets a quarter to a third of a core, and carries every call between nodes. So what is left is probably the cost of the calls: a read sends one scan for each shard, not for each node.

**With [the door](../the-door.md) and cheaper scans, forty nodes passed on three cores in five runs, and failed in the sixth,** audits included, with the checker and the store on the same cores. These are the earlier runs of the finished door. The first was of a build just before its last change.

| Minutes | Seed | Nodes killed | Writes acknowledged | Reads answered | Violations |
|---|---|---|---|---|---|
| 12 | 580451796, which is new | 128 | 82% | 77% | none |
| 6 | 1457122988 | 85 | 84% | 73% | none |
| 12 | 1457122988 | 170 | 83% | 78% | none |
| 12, with the new delivery | 1457122988 | 171 | 83% | 84% | none |
| 12, with the new delivery | 4293190183, which is new | 169 | 85% | 82% | none |
| 12, at 4131f2e2, with the crew and trials | 558954922, which is new | 168 | 83% | 76% | **1 `incident`** |

**In the last run one probe of 120 did not get through.** Its write took 25 s. Its search of traces was then refused with 429 four times, after 5 to 9 s each, and the minute ended during the fifth try. The other probes took 20 to 55 s.
That node answered other reads meanwhile, searches of traces too. For the last three minutes the median read took 5 to 10 s, also while no fault was on.
The machine's load average was over 70, and nothing kept compilers off the three cores. Their share was not measured, so it is not known whether the build, the seed or the machine made the difference. The run was not repeated.
In one calm minute each, the forty nodes took 1.44 cores at 4131f2e2 and 1.96 at 76078215. That says nothing of an older store, or of an overload.

b2bf69e had 12 `incident` in the 6 minutes on the same machine. **The marked test, of twenty nodes on one core, still does not pass:** its command had not ended after its 5 minutes.
The store and the checker each got an eighth of that core, and the nodes kept logging that the store did not answer. With [cheaper calls](../request-path.md) and a limit that no longer lapses, the command had again not ended after 330 s. [Three more rules for the door](../the-door.md#four-times-the-load-on-twenty-nodes-that-share-a-core) did not help twenty nodes on one core. What follows is of the builds before the door.

**Found by** the forty-node check, with seed 1457122988.

**How it shows.** `pail-lab check --seconds 360 --seed 1457122988 --ingesters 34 --queriers 4 --both 2 --memory 512MiB --node-arg=--compact-interval=5s`, on three cores.
`TestLongFortyNodesPassTheCheckOnThreeCores` in e2e has that command, under the tag `long`, since it is too long for CI. Each row is one run. All but the first were on a machine whose other cores were busy.

| Build | Writes acknowledged | Reads answered | Violations |
|---|---|---|---|
| 6aee70d | 16% | 21% | 5 `incident`, 4 `too-few` |
| The first sketch of COL-1 to COL-7 on 6aee70d, which had once passed with 90% | 71% | 39% | 32 `incident` |
| c82c954 | 57% | 33% | 40 `incident` |
| With OVE-3, OVE-5 and a plain refusal of short scans | 66% | 41% | 37 `incident` |
| With most of OVE-4 | 69% | 47% | 5 `incident` |
| With OVE-4's short queue too | 66% | 36% | 40 `incident` |

In these runs no write was lost and no answer was wrong. The incidents that were looked at are nodes that had not answered a strong read of each signal a minute after the last fault.
The sketch fails too, so its pass was probably owed to a quicker machine. The faults wait for each other, so runs differ: the last row's last fault ended 2 s after a restart of all nodes, and the row before had 36 s more.
No run on three cores has FLE-1. The script of forty nodes passes with it: all 34 ingesters took a write 15 s after the last cut.

**It failed on six cores too, and so did c82c954.** e6a4565 had six cores nearly to itself for one run. It acknowledged 74% of its writes and answered 37% of its reads, with 30 `incident`, and no lost write or wrong answer.
An earlier run on shared cores had 61%, 30% and 34. c82c954 ran next on the same cores, and was stopped in its audit, so it has no verdict. By the nodes' own metrics, it answered 4 to 16 reads a second
in the last two minutes before the audit, and e6a4565 about 30 to 70 in its last minute. So the later fixes are not the cause. In both runs the cores were full throughout, and the 34 ingesters took about half of them.
For tens of seconds after a fault, the nodes sent the store about 1,000 gets a second, and in the samples looked at each took 1 to 2 s. 6aee70d once came through on six cores of an idle machine.
A run of it here got only a third of its cores from the host, and says nothing. So it is not known whether c82c954 or the machine makes the difference.

Since those runs, a node no longer hands out fewer cores ([OVE-3](ove-3-cores-that-other-processes-have.md)), and requests for proofs are bounded again ([OVE-5](ove-5-suspicion-multiplied-surveys.md)).
The first may cost it some of its gain, since the nodes' threads again compete with the store's. The first table's rows with OVE-3 have its first form.

**On six cores with OVE-6 and OVE-7.** Each row is one run, in their order. The host took under 1% of the cores in the last four. Compilers or tests shared the cores in the first minutes of the third, fifth and sixth rows' runs, and in the last minute of the third.

| Build | Writes acknowledged | Reads answered | Violations |
|---|---|---|---|
| 2bde345 | 79% | 48% | 40 `incident` |
| c1f840f, with profiles taken | | | stopped before its verdict |
| With the share, places and order of [OVE-6](ove-6-long-reads-ended-too-late.md) | 81% | 49% | 5 `incident` |
| With [OVE-7](ove-7-standbys-slowed-the-leader.md), and begun reads first | 82% | 47% | 18 `incident` |
| With no burst after a refusal | 81% | 49% | 2 `incident` |
| With a place before memory, which is all of both | 77% | 41% | 14 `incident` |

**So the check still fails.** No write was lost and no answer was wrong. Runs differ more than the last four builds do, so the rows do not rank those.
At 2bde345 the incidents were reads that could not end: a minute after the last fault, writes were quick, and none of one tenant's searches of traces was answered. That is gone.
In the last run's last minute the cores were full, hardly a read timed out, and about 50 of 150 reads a second were answered. The rest got 429 after 1 to 4 s.
The reads of all shards of the tenant that the probes use were answered 10 to 17% of the time, against 64 to 96% for those of one service or trace. With about 20 tries each, some of 120 probes never get through.

What is left is capacity, and that each query node refuses short scans by itself, so a read of all shards must pass six of them. To have them refuse the same reads, as OVE-6 does for long ones, was not tried.
The query nodes had half of the cores, and the ingesters a third. No profile showed a retry or hedge that fed on itself. 6aee70d was not run beside these builds, and the check was not run on three cores.
The script of forty nodes was, once, with both fixes. It passed, but slowly: 32 of 34 ingesters took a write 45 s after its cuts were to end, and only one had 5 s before.

**Later runs** are in [docs/promises.md](../earlier-checks.md#the-last-builds). Two of 4 and 6 minutes passed on six cores. Those of the full 12 minutes failed, on three cores and on six.

**What was mended before.** Profiles and dumps of the nodes showed three states that kept themselves going: [OVE-3](ove-3-cores-that-other-processes-have.md),
[OVE-4](ove-4-short-reads-through-many-nodes.md) and [OVE-5](ove-5-suspicion-multiplied-surveys.md). In the best run's last minute 50 to 105 reads a second were answered, against 10 to 40 at c82c954.

**What is left.**

- The check offers about 150 reads a second, and the cores can do about half. So it passes only if each of 120 probes gets through an overload in a minute, which takes quick refusals.
- About 50 threads wait for the three cores. The checker carries every link between nodes, and gets a quarter of a core. So even a refusal took from 2 to 16 s to arrive, and a write up to 11 s.
- A restart of all nodes left about 350 lanes to fence, and few reads had a proof for 40 to 70 s. That was before FLE-1, since which a writer keeps its lanes after a timeout.

**Tried, and not taken.** While a node is down to one core and is refusing reads, let its reads rest for up to three quarters of the time.
In one run, with FLE-1, writes then took under a second and most refusals one or two. But only 20 to 45 reads a second were answered, and there were 29 `incident`. A minute after the last fault
proofs and writes failed again, which was not explained. Its audit shared its cores with another check and ran out of time, so that run says nothing about lost writes.
It would cost a node beside a greedy neighbour most of its reads in an overload.

**The marked test.** `TestLargeTwentyNodesPassAShortCheckOnOneCore` is the same check with twenty nodes on one core for 60 s. It has half the nodes and a sixth of the time, to fit the bounds of a marked test.
Its command had again not ended after 290 s, on a core that was shared. So it may fail by its bound of time, and it has still not been seen to report the `incident` violations themselves.
At 0f996f70 it had not reached its audit after 360 s. The checker had 16% of the core, the store 13%, the 17 ingesters 42%, and the three query nodes 25%. Reads that used a few milliseconds of CPU took 15 s.

**Attempt.** To see what one call for each node, and not for each shard, could gain at most, a build never split a shard, so that every scan was one call.
It logged a third as many slow queries, in a run that was a fifth shorter, but it had not reached its audit after 280 s either. So the calls were left as they are.

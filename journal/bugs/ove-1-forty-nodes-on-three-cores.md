# OVE-1: forty nodes on three cores do not all serve within a minute of the last fault

Status: open

**How it shows.** `pail-lab check --seconds 360 --seed 1457122988 --ingesters 34 --queriers 4 --both 2 --memory 512MiB --node-arg=--compact-interval=5s`, on three cores.
`TestLongFortyNodesPassTheCheckOnThreeCores` in e2e has that command, under the tag `long`, since it is too long for CI. Each row is one run, and the last two were on a machine that was busy with other work.

| Build | Writes acknowledged | Reads answered | Violations |
|---|---|---|---|
| 6aee70d | 16% | 21% | 5 `incident`, 4 `too-few` |
| With COL-1 to COL-4 fixed | 69% | 51% | 39 `incident` |
| With COL-5 too, and surveys that wait for slow writers, which was taken out again | 70% | 58% | 19 `incident` |

No write was lost and no answer was wrong, and some writes were acknowledged in every 20 s. The incidents that were looked at are nodes that had not answered a strong read a minute after the last fault,
and one request of the checker to its own links that timed out. The first sketch of those fixes once passed with 90% of writes, so these figures may also show that the fixes do less than it did. The two were not compared by turns.

**Cause, as far as it is known.** The cores are busy throughout, calm spells included. After the last fault the query nodes take over half of them and the store a twentieth, and reads time out or get 429.
So it is no longer the store that is overloaded. A profile of the ingesters showed no one thing that takes the time. The query nodes were not profiled.

After a cut of every link, or a restart of all nodes, few reads are answered for 40 to 60 s. Most are refused for want of a proof, while the lanes of the dead wait to be fenced.

**The marked test.** `TestLargeTwentyNodesPassAShortCheckOnOneCore` is the same check with twenty nodes on one core for 60 s. Forty nodes take more than the 6 GiB that a marked test may have.
On a very busy machine neither it nor a check of forty nodes for 120 s had ended after five minutes. So it may fail by that bound, and it has not been seen to report the `incident` violations themselves.

**Not tried.** The long check since the window of COL-1 was mended, which had left a node 4 calls of each kind whenever busy cores made the store seem slow.
Letting a bounded read borrow the leader's latest proof before it asks for a fresh one, and the check on six cores.

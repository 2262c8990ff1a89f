# Three trials that are not in the product

Each works in its author's tests, and none has had an independent tester. Their commits are in the history, but were merged without their changes.
So `git merge` will not bring them back. Use `git cherry-pick` on the range, and `git show` to read the page at its last commit.

| Problem | Commits | Its page there |
|---|---|---|
| One slow owner of a hot service brings the [whole fleet](uneven-fleet.md) down | `bb1d4c85..51dced66` | `journal/overload-stays.md` |
| After a long outage of the query nodes, [the backlog keeps reads out](bugs/recovery-3-a-long-backlog-keeps-reads-out.md) | `1a65ede6..3fccbfe2` | `journal/no-backlog.md` |
| A live tail [skips lines that are back after a lift](bugs/fifth-3-a-tail-skips-lines-that-are-back.md) | `decd0e7f..954822dc` | The bug's own |

All figures are from single runs on a crowded machine.

## A slow owner

A new scenario shows the collapse on four cores: six query nodes have 0.3 cores each, and the busiest owner then gets 0.1. The build 9c8b5b76 gave up 7,099 operations in 330 s.

The trial bounds the scans that a replica holds, places shards by the CPU that a node really gets, and gives a full shard a third replica before any split.
Its last run gave up nothing. The p99 of the slow node's rules was 311 ms in the median window and 654 ms in the worst, for a target of 250.

An earlier run of the trial still collapsed, and gave up 5,617. Its slow node had six shards where the last had three, so the two rules added in between are not proven. The trial also adds six thresholds and removes one.

## A long outage

The trial makes a flush a job without state, which ingesters run for the shards that nobody holds. After ten minutes without query nodes, it recovered in 30 s and gave up no write. The build 9c8b5b76 had not recovered after 180 s, and gave up 46,157.

After thirty minutes it failed too, and gave up 16,021. The ingesters had run out of CPU, so a backlog formed anyway. Two later changes have not been measured.

Ending all refusals for full tails was tried and taken back. One tenant's flood then got 25 of another's 80 reads refused.

## A tail after a lift

The trial sends the rows that a fuller copy of a write has and the earlier one lacked. A tail that is behind a merge cannot tell which those are, so it closes with status 1008.
It adds about 350 lines, and a note with each commit in a block.

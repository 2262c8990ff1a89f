# LDR-2: a few bytes of cached rows moved a shard in an idle cluster

Status: fixed

**Found by** a run of `TestAStandbyReplacesTheLeader`.

**How it showed.** `TestAStandbyReplacesTheLeader` failed once, because a shard had another second owner at the end.
That failure did not come again in about 90 runs. But in three of the 45 or so whose moves were logged, a shard moved, after more than a minute at rest, when no replica had 300 bytes or had used any CPU.

**Cause.** In an idle cluster a shard weighs by its width, and widths are powers of two. So a node is often exactly an eighth from the mean, which is the bound.
Any cost, however small, then decided, and the test's own reads change what is cached.

**Fix.** A shard's cost counts as none below a 256th of what is slight, and in full from twice that. The bound is 128 KiB of memory, 1 KiB of recent writes, or 78 µs of CPU a second.

**Test.** `TestAFewBytesMoveNothingInAnIdleCluster` in internal/cluster/placement, which failed without the fix.

**Cost.** None known. No format or protocol changed.

**What broke in the fix.** At first a cost counted as none below that bound, and in full above it. In a nearly idle cluster that step is a good part of a shard's weight.
With costs that hovered around it, up to 153 of 200 rosters in a row moved something, where at most 3 had before the fix. Taking the bound off every cost leaves no step, and at most 2 do.
`TestCostsThatHoverAroundWhatIsNoiseMoveFewShards` failed before that.

That mend changed every cost a little, and so the placement in busy clusters too. `queriers` at 48 nodes then recovered in 30 s instead of 20, with a p99 of 1,193 ms where 1,000 are allowed, and passed without the mend.
Now only small costs change: they fade in between the bound and twice that. The scenario is [that close to its target](tes-2-dropped-scenarios.md), so another placement may miss it as well.

**Tried against that.** Costs hovered by 10% and by 30% around 0.9 to 8 times the bound, on 6 to 18 nodes. At most 12 of 200 rosters moved something, where at most 5 do with no bound at all.
The excess is where costs fade in. It was left, since such a shard holds next to nothing.

# TAI-2: a live tail that is away for over half a minute closes, where it should wait the error out

Status: fixed

**Found by** the outside check of the promises, whose tails closed with seeds 5, 7, 221 and 10. It also showed in the simulator.

**How it showed.** The tail's own node is paused or cut off from everything, or `Follow` cannot reach any node, while the others go on. In the simulator a pause of 30 s was waited out.
After 40 s the tail closed with "cannot go on without a gap". That breaks P50's "waits out errors".

**Cause.** It came with the fix of LOG-1. The tail reads commits, and those are swept 20 s after every shard has flushed them. A block did not say which commit brought a row.

**Fix.** A block lists, for each group, the commits that brought its copies and their epochs (`block.Origins`). A step sends the groups that have a copy inside its second cursor
and none inside its first, which no flush or merge changes. A cursor moves by epochs while those are flushed, and by commits after that. Empty steps double in size, which takes a tail over the epochs that a repair leaves out.
Reading swept commits' segments, and bridging a gap from the tail's memory, are gone.

An epoch alone is not enough: a live cursor is ahead of its epoch, by some commits of each lane. Nor is the first copy's commit: two lanes have no order, so a cursor may hold the retry and not the original.
A merge copies a full row group before it meets the other copies, so the writer holds back one stream's lists and adds to them.

**Tests.** `TestALiveTailWaitsOutAPauseOfItsOwnNode` in lab/sim, which failed before, and there `TestLiveTailsGoOnFromAnyCursorThroughRandomMishaps`: tails that remember nothing but their cursor, through kills, pauses, retries and merges.
`TestBlocksTellWhatAnyStepAddsThroughRetriesAndMerges` compares random steps over four lanes with a plain model.
Three tests allowed or demanded the gap, and now demand the lines: `TestFollowerGoesOnFromBlocksWhateverItHasSentBefore`, `TestALiveTailWhoseCommitsAreSweptCatchesUp` and `TestALiveTailGoesOnAcrossARepair`.
With real processes, the witness's fault `tailaway` (seed 402: a pause and an isolation of over 100 s each) broke nothing.

**Cost.** Log blocks have a second key in the footer and about 5 bytes for each group (measured with a commit for each), and a note in the catalog. Their columns are the same, older blocks are read as before, and c82c954 can query the new ones.
The step between nodes and the cursor have new encodings. A node of an older build refuses both, and its `pail fsck` takes the note for a wrong count. An older cursor is accepted.
When a merge ends a block at a bound, the next may repeat some of its groups.

**What no format can mend.** Rows that an older build flushed have no commits, and nor have those of a hole that an older build made, or that outlives a rebuilt catalog: the epoch is gone. A cursor carries a time of the bucket's clock.
If it needs blocks, and such rows were flushed since that time, the tail closes and says that there is a gap (`TestRowsWithoutAnOriginEndOnlyTheStepsThatBeganBeforeTheyWereFlushed`).

**Tried against the fix.** The test that was marked fails on the commit before the fix, with "without a gap". What broke:

- **A merge forgot that its inputs had rows without a commit.** It read the blocks' own notes, and not what the catalog adds for a block that has none. Once such a block was merged,
  a tail that was behind skipped its lines and said nothing. `TestALiveTailSkipsNoLineOfAnOlderBuildInSilenceOnceItIsMerged` failed before the mend.
- **A hole that was mended closed every tail that was behind,** or, once merged, was skipped. The checkpoint now keeps the two epochs that show when a log hole's commit came, in the format that it had,
  and the mended rows get their origin. Both cases of `TestALiveTailGoesOnAcrossAHoleThatIsMended` failed before. It costs two frontiers in the checkpoint for each epoch that has such a hole.

An older build throws no line away. With real processes, c82c954 ran `repair --apply` on new blocks (it only erased their notes), wrote and merged beside them, and rebuilt their catalog. This build then counted every line once.
So the store need not be closed to it.

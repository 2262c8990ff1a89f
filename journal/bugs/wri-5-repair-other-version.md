# WRI-5: repair threw away intact spans that another version wrote

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** `pail repair --apply` dropped a block, or a chunk, of spans whose version it did not know.

**Cause.** Repair knew another version by the words of the error, and the two checks of spans used other words.

**Fix.** Every check of the version of a block, a chunk or a sealed object now makes its error with `wire.OtherVersion`, and repair asks the same package.

**Test.** lab/sim: TestRepairLeavesTheSpansOfAnotherVersionAlone.

**Tried against the fix.** A block whose fixed columns are not this build's, as a later version may write, is refused before its version is read, and that error did not say "another version". So repair still dropped such a block.
Now it does say so. The same test has that case.

**Cost.** None.

**Segments.** No checksum covers the eight bytes that begin one, so a later version there looks just like damage. There has only ever been one. A new layout needs a new format of the store, at which repair stops: `TestASegmentIsOfAnotherVersionOnlyIfTheStoresFormatSaysSo`.
If that byte alone is damaged, nothing is lost: `TestASegmentWhoseVersionAloneIsDamagedLosesNothing`.
To believe the byte itself was tried, and undone: see [windows-3](windows-3-damage-passes-for-a-later-release.md).

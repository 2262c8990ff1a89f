# seconds-3: a repair can take the note of one deletion for the lift of another

Status: fixed

**Found by** a model that tested the second fixes of repair and limits.

**How it shows.** A deletion is lifted, a backup from before it is put back, and 872a33df repairs the store. It then makes a deletion with the same number, tenant, signal and times, but another selector.
If the catalog and the witness are lost after that, a repair lifts the second, and its rows show again.

**Cause.** A note's fingerprint left the selectors out, so that it kept nothing of what was deleted.

**Fix.** The fingerprint is 16 bits of a hash that takes in the selectors. More bits would let a short secret be guessed from it. It has a new mark, so notes with the earlier hash are still heeded.

**Test.** `TestANoteIsNotTakenForThatOfAnotherSelector` and `TestANoteWithAHashOfTheTimesAloneIsStillHeeded` in internal/store/catalog.

**Cost.** Whoever can read the bucket, and knows a lifted deletion's times, can rule out most guesses at its selector.

**Limit.** One pair of deletions in 65,536 has one fingerprint. After the same faults, the plan then says that the second was lifted.

# WRI-11: two kinds of rollback went unseen, and lost rows

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** The catalog and the witness were put back after the retention had been raised, and a row was deleted by the old one. After a rollback and 40 terms, a flush from the lost branch was accepted.

**Cause.** A change of retention left no trace outside those two objects. A proposal older than the known terms counted as made from an ancestor.

**Fix.** `pail retention` also stores the version of the change in the object `retention`. A node that starts, or has lost sight of the checkpoint, refuses one with an older version, and repair then sets the retention to 100 years and says so.
A proposal whose term is no longer listed is rejected, and made again.

**Tests.** lab/sim: TestARollbackWithTheWitnessDoesNotShortenTheRetention, which now also checks the retention itself, since expiry lags after a time without nodes. internal/compact: TestAFlushOfAnotherBranchIsRejectedAfterManyTerms.

**Cost.** A new object, which older builds ignore, and a GET of it at each start. A change that an older build made is not marked until the retention is next set.

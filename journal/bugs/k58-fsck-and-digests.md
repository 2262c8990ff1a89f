# K58: fsck passed a wrong digest, and a missing second registration

Status: fixed

**Found by** a reading of the journal and the manual.

**How it showed.** A digest that was made wrong on purpose passed, and so did a lane with one registration. No wrong digest is known.

**Cause.** fsck checked each block by itself, and allowed for the lanes of 6aee70d.

**Fix.** Each trace in a live block's index must be found through any digest that names the block. Repair rewrites the carrier without its digest, and loses nothing. From format 4 on, an open lane with records needs both registrations.

**Tests.** `TestADigestIsHeldAgainstItsBlocks`, `TestFsckNamesAWrongDigestAndRepairKeepsItsRows` and `TestFsckNamesAMissingSecondRegistration`.

**Cost.** fsck reads the index of each covered block once more.

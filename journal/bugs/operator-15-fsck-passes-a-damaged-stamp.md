# operator-15: fsck passed a damaged stamp

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A retry got 500 for a damaged stamp, and fsck found nothing.

**Cause.** It read neither the stamps, nor `deletions` and the retention's marks.

**Fix.** It checks their checksums, and repair writes them anew.

**Test.** `TestRepairMendsTheSmallObjectsThatNothingNames`.

**Cost.** One get for each stamp. A retry of a write whose stamp was mended counts twice, and the plan says so.

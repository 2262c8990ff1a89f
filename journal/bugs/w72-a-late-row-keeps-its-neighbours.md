# W72: a late row kept the rows of its time for another whole retention

Status: fixed

**Found by** a reading of the journal and the manual.

**How it showed.** A row that came 29 days late was merged with those that had come in time, which then stayed for 59 days.

**Cause.** A block is kept from its last arrival, and blocks merged by their rows' times alone.

**Fix.** A block that came over a quarter of the retention late merges only with others that came in the same quarter.

**Test.** `TestALateRowDoesNotKeepTheRowsThatCameInTime`.

**Cost.** Such rows stay in blocks of their own. If they repeat earlier rows, scans drop the repeats, and no merge does.

**Limit.** Queries show an expired row until it is removed, as P62 and P248 allow.

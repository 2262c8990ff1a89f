# K9: two series with equal ids are taken for one

Status: open

**Found by** a reading of the journal and the manual.

**How it showed.** It never has in use. The chance is 3 in 100 million for a million series of one name and job. The senders of one series differ in only 32 bits of it, so for a thousand of those it is about 1 in 10,000.

**Cause.** Tails, flushes and scans find a series by a seeded hash, and do not compare its labels.

**Fix.** None was built. Every one of those places would have to compare labels, for each sample that is written.

**Test.** `TestBugSeriesWithEqualIDsStayApart` searches for two replica names that collide.

**Cost.** None.

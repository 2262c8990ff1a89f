# K9: two series with equal ids are taken for one

Status: fixed

**Found by** a reading of the journal and the manual.

**How it showed.** It never has in use. The chance is 3 in 100 million for a million series of one name and job. The senders of one series differ in only 32 bits of it, so for a thousand of those it is about 1 in 10,000.

**Cause.** Tails, flushes and scans find a series by a seeded hash, and do not compare its labels.

**Fix.** In memory a series now has a second, independent hash of 32 bits. Stored ids and keys are as they were.
The chance is then 1 in 10^17 for a million series of one name and job, and 3 in 10^14 for a thousand senders of one series. Comparing labels for each sample was not built.

**Test.** `TestSeriesWithEqualIDsStayApart` and `TestSeriesWhoseLabelsHaveOneHashStayApart`, whose labels were found by a search for a collision.

**Cost.** 4 bytes for each series in a tail, up to 24 in a flush or a scan, and a second hash of each distinct label.

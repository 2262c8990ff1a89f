# K15: samples at random times can get a warning of two senders

Status: open

**Found by** a reading of the journal and the manual.

**How it showed.** About one short window in 3,000 has it. The values are right.

**Cause.** By chance, a short and a long spacing alternate. Two remote writers of one gauge send just such samples, and must be warned of.

**Fix.** The samples of the window allow none. More of them would make it rarer, but every uneven series would then be read twice.

**Test.** `TestBugSamplesAtRandomTimesGetNoWarning`.

**Cost.** None.

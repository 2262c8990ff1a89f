# K15: samples at random times can get a warning of two senders

Status: limit

**Found by** a reading of the journal and the manual.

**How it showed.** About one short window in 3,000 has it. The values are right. So has a server of a pair that keeps missing two scrapes in four.

**Cause.** By chance, a short and a long spacing alternate. Two remote writers of one gauge send just such samples, and must be warned of.

**Why no fix is possible.** A gauge has samples at 0, 1, 30 and 31 s. If two writers each sent it every 30 s, P118 wants a warning. If one sender wrote it at four events, the warning is false.
The samples are the same. Waiting for more of them makes a false warning rarer, and a true one later.

**Test.** `TestBugSamplesAtRandomTimesGetNoWarning`.

**Cost.** None.

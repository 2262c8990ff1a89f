# WRI-2: an ingester waited for turns that never came

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** A zone's first ingester answered calls and could make none, or could call and not be called. Writes got 503 or 429 for as long as that lasted.

**Cause.** A sender flushed alone only if its dispatcher was silent. One that answered was trusted for ever.

**Fix.** A sender whose writes have had no cue for a second past their time offers a turn itself, down the ranking, once a second (`doubtDispatcher`).
If an ingester takes it and still no cue comes, the fault is not the store's, and the sender flushes alone for 3 s.

**Not chosen.** Going alone after that second without asking. No turns come in an outage either, so every ingester of the fleet would open lanes just when the store can least take them.

**Tests.** In lab/sim: `TestAZoneTakesWritesThoughItsFirstIngesterCanMakeNoCall`, `TestAFirstIngesterThatCannotBeCalledRecoversFromAnOutage`,
and `TestAnOutageDoesNotSendEveryIngesterOffAlone`, in which 21 of 30 ingesters try to open lanes, against 20 without the fix.

**Cost.** In an outage each ingester with writes makes up to about 20 more small calls to its peers each second. Behind such a dispatcher a write waits up to 1.5 s.

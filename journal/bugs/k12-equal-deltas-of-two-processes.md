# K12: equal deltas of two processes with equal resources count once

Status: open

**Found by** a reading of the journal and the manual.

**How it showed.** Two workers each report 2 for one interval, to the nanosecond, and `increase` is 2.

**Cause.** The second request is byte for byte the first one's retry, which must count once.

**Fix.** The points allow none. Give each process a `service.instance.id`.

**Test.** `TestBugEqualDeltasOfTwoProcessesWithEqualResourcesBothCount`.

**Cost.** None.

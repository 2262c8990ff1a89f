# K12: equal deltas of two processes with equal resources count once

Status: limit

**Found by** a reading of the journal and the manual.

**How it showed.** Two workers each report 2 for one interval, to the nanosecond, and `increase` is 2.

**Cause.** The second request is byte for byte the first one's retry, which must count once.

**Why no fix is possible.** One history has a process that sends a request, loses the reply and sends it again: `increase` must be 2 (P4). The other has two processes that send it once each: it must be 4.
Pail gets the same two requests in both. Give each process a `service.instance.id`.

**Test.** `TestBugEqualDeltasOfTwoProcessesWithEqualResourcesBothCount`.

**Cost.** None.

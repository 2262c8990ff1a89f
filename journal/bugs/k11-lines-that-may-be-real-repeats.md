# K11: some lines that are sent again in another batch count twice

Status: limit

**Found by** reading the manual, which admitted it.

**How it shows.** A shipper restarts and sends its last lines again in other batches. They count twice if their times are whole milliseconds, if they come by OTLP or with a key, or if a release before format 3 stored the first copy.

**Cause.** Only in other Loki pushes are equal lines [taken for one](../lines-sent-again.md).

**Why no fix is possible.** These two histories send the same two pushes, first `12:00:00 retry` and then `12:00:00 retry`, `12:00:01 done`:

1. The file has two lines. The shipper restarts after the first push, and reads it from the start.
2. The file has three lines, since the program retried twice in one second. The shipper cuts its batch after the first.

The first needs two lines and the second three. Promise P22 chooses the second, which loses nothing. Times finer than a millisecond in Loki pushes tell them apart.

**Test.** `TestBugLinesOfWholeMillisecondsThatAreSentAgainCountOnce` in internal/logs. `TestLinesThatMayBeRealRepeatsAreKept` holds the other side.

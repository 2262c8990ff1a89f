# page-8: the demo's error lines led to traces without a failure

Status: fixed

**Found by** a model that used the web page through faults.

**How it showed.** Only 30 of 208 such traces had a failed span, so the demo looked broken.

**Cause.** The fleet draws a line's level, its trace and a span's outcome independently.

**Fix.** In the demo, an error line names a request that failed at its instance in that second, or no trace. The benchmark's load is unchanged, so that its runs can be compared with earlier ones.

**Test.** `TestTheDemosErrorLinesLeadToFailedSpans` in lab/fleet.

**Cost.** None.

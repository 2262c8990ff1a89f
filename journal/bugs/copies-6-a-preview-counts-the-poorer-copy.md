# copies-6: a deletion removes lines that its preview did not count

Status: fixed

**Found by** a model that tested the fixes of logs, traces and the page.

**How it showed.** After retries across the upgrade from 872a33df, a preview by `flags_2` counted no line, and the deletion removed 500.

**Cause.** A preview took the first copy of a write that it met, and not [the best](logs-10-copies-that-differ.md).

**Fix.** It first scans to choose the copies, unless it reads one block alone.

**Test.** `TestAPreviewCountsTheBestCopy` in internal/logs.

**Cost.** A preview of logs reads its lines twice.

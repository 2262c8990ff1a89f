# import-13: what a sender without an instance id had queued during an import counts twice

Status: limit

**Found by** a model that tested the fixes of the import, the client and the page. **Weight** 2. **Breaks** P143.

**How it showed.** The sender's queue for Pail is ten minutes behind while the import runs, and is then delivered. `sum(orders_total)` is 4,680, not 2,340, for the last six minutes of that time.
It showed in 2 of 2 runs on a72051f5, and on 872a33df. The first fix of clients-6 counted such a backlog once. The control, with an instance id, passes.

**Cause.** `yieldsToTwin` in internal/history/sender.go takes a twin for ended five minutes after its last sample, and imports what follows under the source's labels.

**Attempt.** a7878d3a wrote such samples into the twin's own series, and this case passes on it. But that [spoiled another pod's series](import-4-an-import-spoils-another-pods-series.md).

**Why the import cannot decide it.** It sees the same in three histories. The sender is behind, and the samples belong under its hash. Or its successor is behind, and they belong under a hash that Pail has not yet seen. Or they will never come, and must be imported.
Only a read that joins the two series could be right in all three. That was built and passes this case, but [gave other wrong answers](import-12-a-series-that-resumes-counts-its-twins-growth.md).

**What Pail does.** An import takes nothing of a series from its twin's first sample on, however long ago that was. Nothing counts twice, and the twin's gaps stay empty. If that leaves out samples that Pail lacks, the command exits non-zero, with their count and the `--to` that avoids them.

**Test.** `TestABacklogAfterAnImportCountsOnce` in lab/bugs.

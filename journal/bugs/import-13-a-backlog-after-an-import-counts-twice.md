# import-13: what a sender without an instance id had queued during an import counts twice

Status: open

**Found by** a model that tested the fixes of the import, the client and the page. **Weight** 2. **Breaks** P143.

**How it showed.** The sender's queue for Pail is ten minutes behind while the import runs, and is then delivered. `sum(orders_total)` is 4,680, not 2,340, for the last six minutes of that time.
It showed in 2 of 2 runs on a72051f5, and on 872a33df. The first fix of clients-6 counted such a backlog once. The control, with an instance id, passes.

**Cause.** `yieldsToTwin` in internal/history/sender.go takes a twin for ended five minutes after its last sample, and imports what follows under the source's labels.

**Fix.** None was tried.

**Test.** `TestBugABacklogAfterAnImportCountsTwice` in lab/bugs is marked.

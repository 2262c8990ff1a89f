# W3: a deletion drops later rows, and their sender is not told

Status: open

**Found by** a reading of the journal and the manual.

**How it shows.** A line that a standing deletion covers gets 204 and a token, and no read shows it.

**Cause.** A deletion names rows by their content, so that it covers their retries.

**Why no fix is possible.** In one history a write is stored, its reply is lost, its rows are deleted, and the sender retries. In the other the first try never arrived. Once the bytes are purged, the store is the same in both.
P160 and P161 have the row dropped, and P1 has it kept or refused. To refuse it would also refuse the other rows of its request, and no ingester can know of a deletion that is being made as it acknowledges.

**Test.** `TestBugARowThatADeletionCoversIsKeptOrRefused` is marked.

**Cost.** None.

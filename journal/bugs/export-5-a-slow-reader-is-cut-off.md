# export-5: an export was cut off though its client kept reading

Status: fixed

**Found by** a model that read an export of spans at a steady 30 KB a second.

**How it showed.** The export ended after its first page with "the query passed the time limit of 2m0s", with `--keep-going` too. That page was 10 MB of JSON, so any reader under about 80 KB a second would have failed.

**Cause.** Only a scan made the time limit begin anew, and no scan runs while a page is written.

**Fix.** Each piece that the client takes does so too. The sweeper is still put off for an hour at most.

**Test.** internal/node: `TestAnExportLastsWhileItsClientReadsAndNotOnceThatHasStopped`.

**Cost.** A slow reader keeps the memory of one page for longer. That is charged to its tenant.

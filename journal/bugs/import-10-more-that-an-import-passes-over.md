# import-10: an import passes over linked blocks, a folder named `thanos`, and a repeated label

Status: fixed

**Found by** a model that tested the fixes of the import, the client and the page. Each time it exited 0.

**Cause.** The fix of senders-10 followed no link, and skipped two names anywhere. That of reports-5 did not look inside a map.

**Fix.** Links count, the two names are skipped only in Prometheus's own folder, and a name with two values is refused.

**Test.** `TestBlocksInASubfolderAreNotPassedOver` and `TestAFlagWithOneValueIsRefusedTwice`.

**Cost.** None.

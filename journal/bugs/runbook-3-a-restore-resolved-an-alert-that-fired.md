# runbook-3: a restore that undid a rename resolved an alert that still fired

Status: fixed

**Found by** a model that tested the runbook.

**How it showed.** A group was renamed, and an earlier snapshot was put back under the running node. Its alert was resolved, and paged again 30 s later.

**Cause.** The restored shelf has no trace of the new name, so that group ended as one without an heir.

**Fix.** Such a group sends no end of an alert that a present rule with the same name and labels has.

**Test.** `TestARestoreThatUndoesARenameEndsNoAlertThatStillFires`.

**Cost.** None. An alert that began after the snapshot can still end, until the restored group has caught up and found it.

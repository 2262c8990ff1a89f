# waits-3: a restore pages again, unmarked, for alerts that have ended

Status: open

**Found by** a model that tested the fixes to rules.

**How it showed.** A snapshot was put back while no node ran. Alerts that had fired at the snapshot and ended since paged again. So did one that was pending then, and one on absent samples. 872a33df does the same.

**Cause.** The restored store looks like one that was stopped at the snapshot, and whose senders have sent nothing since.

**Fix.** None was tried. The bucket cannot tell the two apart, but Alertmanager could for the first kind, and an operator could for all.

**Test.** `TestBugARestorePagesForNothingThatHasEnded`.

**Cost.** None.

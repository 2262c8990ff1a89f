# waits-3: a restore pages again, unmarked, for alerts that have ended

Status: limit

**Why it is a limit.** Two histories give Pail the same input, as shown below. [Doubt pages](../saying-when-blind.md).

**Found by** a model that tested the fixes to rules.

**How it showed.** A snapshot was put back while no node ran. Alerts that had fired at the snapshot and ended since paged again. So did one that was pending then, and one on absent samples. 872a33df does the same.

**Cause.** The restored store looks like one that was stopped at the snapshot, and whose senders have sent nothing since.

**Attempt.** A node took it for a restore if the shelf that a group's state had gone by was stored over a minute after that state. It then gave `pail_doubt` to the group's firing alerts, and to those of the time since.
The marked test passed, since it puts every object again. On real processes the alerts paged unmarked as before, both when the bucket's folder was put back with its dates and when its files were touched first. Why the second failed was not traced.
It was left out: a snapshot of a file system keeps all dates, a tool that skips unchanged objects keeps the shelf's, and a mark prevents no page.

**Why no full fix is possible.** Take an alert that is pending at the snapshot. In one history the store stops then, the cause goes on, and its sender is gone, so the page is due. In the other the store runs on, the cause ends, and the snapshot is put back, so none is.
The bucket is the same in both, and Alertmanager has heard of the alert in neither. Only for an alert that was firing could Alertmanager tell, and only for the 15 minutes until it would have expired. To ask it was not tried.

**Test.** `TestBugARestorePagesForNothingThatHasEnded`.

**Cost.** None.

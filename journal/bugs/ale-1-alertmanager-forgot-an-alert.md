# ALE-1: an alert paged nobody if Alertmanager restarted before it had announced it

Status: fixed

**Found by** reading the code. Who read it was not recorded.

**How it showed.** Found by reading, and then by the test below. Alertmanager took an alert, went down within its `group_wait`, and
came back after the alert had ended. It was then sent only the end.

**Cause.** One receipt counted as the alert having been announced, but Alertmanager keeps alerts only in memory.

**Fix.** If an Alertmanager is unreachable before it is known to have had an alert for its hold (RUL-3), the hold starts again, up to
three times. Its successor knows of that too (ALE-14). A restart that falls between two requests is not seen, but then the next repeat comes within a minute.

**Tests.** `TestAnAlertIsAnnouncedAgainIfAlertmanagerMayHaveForgottenIt`.

**Cost.** After an Alertmanager has been unreachable, the end of a young alert can come up to 6 minutes later.

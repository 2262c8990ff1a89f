# RES-7: a group held more than its 4 MiB of alerts, and then an alert could not end

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** A state held 7.7 MB, and a rule that found nothing failed.

**Cause.** Only the rules before this one were counted, and a result that shrank was refused too.

**Fix.** All rules count, and only growth is refused.

**Tests.** `TestAGroupsAlertsStayWithinTheirLimit`.

**Cost.** None.

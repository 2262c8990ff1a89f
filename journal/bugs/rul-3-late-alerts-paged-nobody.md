# RUL-3: an alert that fired and ended while Pail was down paged nobody

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** With Alertmanager's default settings, and another alert firing in the same group, the receiver heard only of
the end.

**Cause.** The end was held back for at most a minute, and Alertmanager looks at a group only every 5. An episode that was
replaced by a shorter one lost its hold.

**Fix.** The hold is as long as the alert fired, up to 6 minutes, and the alert is repeated meanwhile. An episode carries what is
left of the holds of those that it replaces. An alert adopted from a late commit is held only for as long as some evaluation saw
it, so the older test of that is unchanged.

**Tests.** `TestALateAlertIsHeldUntilAlertmanagerHasLooked`, `TestALongAlertIsHeldThoughAShortOneFollowed`.

With a real node and Alertmanager at its default timings, an alert of 320 s that fell within an outage was announced.
`TestLongAlertsOfAnOutageReachTheWebhookAtDefaultTimings` in interop shows more, on three nodes that are all dead for 350 s: plain rules, `for`, another group's recorded series, a rule that is
edited meanwhile, and samples that come only afterwards. It was run once, for 16 minutes. The webhook heard all 11 alerts fire and end, and no other.

**Cost.** The end of a late alert comes up to 5 minutes later than before. For a `group_interval` of over 6 minutes, see ALE-4.

# ALE-4: with a `group_interval` of over 6 minutes, an alert that fired and ended during an outage can page nobody

Status: open

**How it shows.** Such an alert is sent as firing for as long as it really fired, but for at most 6 minutes (RUL-3). If its group in Alertmanager
already exists and is looked at less often, the receiver may hear only of the end. No metric moves.

**Cause.** Pail does not know the route's `group_interval`, and Alertmanager does not say whether it has notified.

**Tried.** A hold of up to a day. The package's tests pass with it, but for the one of an Alertmanager that restarts, which goes by the same limit.
It was not kept: after a long outage, alerts that have ended would show as firing for hours more, and page again at each `repeat_interval`, for
everybody who has the default settings. Any shorter limit leaves some `group_interval` out.

**Test.** `TestBugALateAlertOutlastsALongGroupInterval`. Meanwhile, keep `group_interval` at 5 minutes or less on the routes that page.

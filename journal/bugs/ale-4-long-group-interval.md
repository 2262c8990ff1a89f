# ALE-4: with a `group_interval` of over 6 minutes, an alert that fired and ended during an outage could page nobody

Status: fixed

**Found by** whom was not recorded.

**How it showed.** Such an alert was sent as firing for as long as it really fired, but for at most 6 minutes (RUL-3). If its group in Alertmanager
already existed and was looked at less often, the receiver heard only of the end. No metric moved.

**Cause.** Alertmanager puts a new alert into its group, and looks at it only at the group's next turn. Pail did not know how often that is.

**Fix.** When a hold of 6 minutes would cut an alert short, the node reads Alertmanager's routes from `/api/v2/status`, at most once a minute for a tenant.
The hold may then last a minute more than their longest `group_interval` or `group_wait`. If the routes cannot be read, the alert is shown for as
long as it really fired, up to a day.

**Tests.** `TestALateAlertOutlastsALongGroupInterval`, which failed before the fix, and now tells the test's Alertmanager its interval.
`TestALateAlertIsHeldForAsLongAsTheSlowestRouteNeeds`, `TestTheEndOfAPunctualAlertIsNotHeldBack`.

**On real processes.** With Alertmanager 0.25 and a `group_interval` of 7 minutes, an alert of 430 s fell within an outage. Before the fix the webhook heard only of its end.
With the fix it was announced in two runs of three. In the other the webhook heard nothing at all of it, and the node's log had not been kept. The run was repeated 12 times up to just after the restart.
Alertmanager had the alert in all 10 in which the node could start. In the other two another program had taken the node's port and answered `/ready` in its place.
That fits the failed run, but was not shown for it. Four more whole runs, on a loopback address that nothing else used, each announced the alert. So did four runs of the engine that has since replaced that one.

**Cost.** One slow route makes the ends of all late alerts come later, though never by more than they fired for. Behind a proxy that hides the status, they all do.

**Tried before.** A hold of up to a day for everybody. Ended alerts would have shown as firing for hours at the default settings.

**Tried against it.** Replies with alias bombs, cycles, nesting 200,000 deep, and negative or overflowing durations each ended within 0.1 s, with the longest hold.
But 60 tenants that read a configuration of 1 MB at once took 1.5 GiB, in no budget. They now take turns, and the same run took 74 MiB. One that has waited a second
goes on with the hold that it knows, or the longest (`TestTenantsTakeTurnsToReadTheRoutesAndNoneWaitsLong`, which failed before).

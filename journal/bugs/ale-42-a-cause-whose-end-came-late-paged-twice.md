# ALE-42: one unbroken cause was sent as two alerts if its last lines came late

Status: limit

**Why it is a limit.** Two histories give Pail the same input, as shown below. [Doubt pages](../saying-when-blind.md).

**What is left.** A short alert whose last rows come late still pages twice (`TestBugAShortAlertWhoseEndCameLatePagesOnce`). Alertmanager does not say whether it has paged, so to drop the second page would bring back the lost one of ALE-26.

**Why no fix is possible.** When the alert ends, the rows are the same whether more will come or not, so the end must be sent. When they have come, Pail has had the same replies whether a route paged for the short alert or passed over it. Only the second needs another page.

**What was done.** It is a stated policy: the second page has the annotation `pail_doubt`. Test: `TestAShortAlertWhoseEndCameLatePagesAgainMarked`. The rest of this page is about the engine of b2bf69e.

**Found by** a tester of the fixes, on real processes.

**How it showed.** A LogQL rule without `for` had a line every 4 s for 80 s, and those from 50 s on were held up for 45 s. Alertmanager had the alert from 6 to 61 s, and another from 101 to 186 s.
It pages twice if it announces the end between the two. The documents said that an alert which has fired is not fired anew, which held only for replays.

**Cause.** Looking back at the last 2 minutes left a series out only if an evaluation had given it at or after its last point. It did not ask whether the points go on from an alert that has ended.

**Fix.** If they do, and that alert fired for as long as Alertmanager needs to look at it, it is not fired again. That is a minute more than its routes wait, and at least 6 minutes.
A late line after a gap still fires. So does a cause whose lines are still late 2 minutes after the end, which would otherwise stay resolved while it lasts.

**Tests.** `TestALongAlertWhoseEndCameLatePagesOnce` and `TestALateLineAfterALongAlertAndAGapPagesAgain`, which failed before, and `TestALongAlertWhoseLinesGoOnComingLateDoesNotStayResolved`.

**Cost.** Such an evaluation can wait up to a second for Alertmanager's routes.
Under a lasting lag of 40 s, a long alert stays resolved for 125 s, against 35 s before. A tester measured that on real processes, with one run each.

**Tried and undone.** Leaving out every alert that goes on from an earlier one. The case above was then sent once, but a cause of 40 s whose first 10 s were on time was shown for only those, and so paged nobody under the default `group_wait`.
`TestAnAlertThatFiredForAMomentIsShownInFullIfItsEndComesLate` and `TestAnAlertWhoseEndCameLateFiresAgainIfARouteMayNotHaveLooked` failed with it. It would have brought ALE-26 to these rules.

**Why the rest stays.** Nothing tells a node whether a shorter alert was announced, and a second page is better than none. To hold back every end for 2 minutes would page for brief causes that a route is meant to pass over.
So the case above is still sent twice, as `TestBugAShortAlertWhoseEndCameLatePagesOnce` shows.

**Meanwhile.** Set `query_offset` to the senders' lag.

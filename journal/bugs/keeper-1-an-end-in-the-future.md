# keeper-1: an end that lay in Alertmanager's future resolved nothing

Status: fixed

**Found by** a model that tested wrong clocks.

**How it showed.** With a node's clock 3 s ahead, four episodes paged once.

**Cause.** Alertmanager keeps the later of two ends that have not passed.

**Fix.** An end that is after the `Date` of the reply is sent again with that time.

**Test.** `TestAnEndDoesNotLieInAlertmanagersFuture`.

**Cost.** A second request for such ends. `Date` has whole seconds, so some need that with right clocks too. A proxy that writes its own `Date` must have Alertmanager's time.

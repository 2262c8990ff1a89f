# bounds-1: after 6 minutes of flapping, rules paged falsely and without a mark

Status: fixed

**Found by** a model that tested the fixes to rules.

**How it showed.** The bucket was down for 22 s and up for 14 s, for 8 minutes. An alert on a recorded absence paged, and one on a rate ended and paged again, both without `pail_doubt`. The fix of [waits-6](waits-6-a-quick-flap-silences-a-slow-group.md) caused it.

**Cause.** A group stopped waiting altogether after 6 minutes, though each of its waits had been served. And only rules that missing rows could start had the mark.

**Fix.** Only an evaluation that is itself 6 minutes old stops waiting then, and all do after an hour. Every alert that such an evaluation starts has the mark.

**Test.** `TestFlapsWhoseWaitsAreServedStartAndEndNoAlert`.

**Cost.** While the bucket flaps, the late rows of a rule that is always behind can wait for an hour. Past the bounds, an end has no mark, nor has a replay's find or a page that follows once the outages are over.

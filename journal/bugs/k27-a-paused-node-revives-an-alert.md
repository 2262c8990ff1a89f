# K27: a paused node can revive an alert that has ended

Status: limit

**Why it is a limit.** [Pages come at least once](../saying-when-blind.md), so the behaviour stays.

**Found by** a review of what the manual and the journal admit.

**How it showed.** A node was paused as it sent an alert. When it woke, the alert paged again until the node had retracted it.

**Cause.** Alertmanager believes the last request, and fences no sender.

**Why no fix is possible.** Whatever a node checks last, it can be paused between that and its request. [Sending alerts](../sending-alerts.md) has what narrows it.

**Test.** `TestBugAPausedNodeRevivesNoAlert`.

**Cost.** None.

# bounds-4: a node that alone lacks the bucket pages again for alerts that have ended

Status: limit

**Why it is a limit.** [Pages come at least once](../saying-when-blind.md), so the behaviour stays.

**Found by** a model that tested the fixes to rules.

**How it showed.** One of three nodes lost the bucket for 340 s. The others took its groups and resolved their alerts. After 300 s, 20 of those paged again, with `pail_doubt`.

**Cause.** Since the fix of [tally-7](tally-7-a-group-that-moved-in-an-outage-went-silent.md), a node keeps a group's alerts until it reaches the bucket, as 872a33df does. That fix stays, since without it alerts that still fire expire in silence.

**Fix.** None was tried. The node could ask the one that outranks it whether that has the group.

**Test.** `TestBugANodeThatAloneLacksTheBucketRevivesNoAlert`.

**Cost.** None.

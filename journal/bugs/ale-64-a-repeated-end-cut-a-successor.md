# ALE-64: a deleted group's old end cut its successor's page

Status: fixed

**Found by** seed 15000025 of `drawLeaps` in `internal/rules/oracle`.

**How it showed.** A rule was deleted and loaded into another group, where it fired. After a restart its page ended 30 s early.

**Cause.** Before it sent an end, the old group read its successor's record only if that end had never been accepted.

**Fix.** It does so for a repeat too.

**Test.** `TestADeletedGroupsOldEndCutsNoPageOfItsSuccessor`.

**Cost.** One more read for such a repeat.

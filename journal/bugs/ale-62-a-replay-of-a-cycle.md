# ALE-62: a replay paged with no late row, if its sources read each other

Status: fixed

**Found by** a sweep of `internal/rules/oracle` with more edits during pauses.

**How it showed.** An alert read a series whose rule and another read each other. A replay found an episode that no evaluation had given.

**Cause.** Each source begins earlier than its reader, which a cycle cannot give. The rule that began first read what the other had stored after its own turn.

**Fix.** The sources in a cycle begin together.

**Test.** `TestAFollowerRepeatsWhatWasEvaluatedAroundAnEdit`.

**Cost.** None to speak of.

# ALE-34: a recording rule that was deleted just before a restart left its series alive

Status: fixed

**Found by** a tester of the fix of ALE-28, on real processes. It was older than that fix.

**How it showed.** One rule was taken from each of 100 groups, and the node was restarted 7 s later. The series of 14 got no staleness marker, and stayed for 5 minutes.

**Cause.** A node evaluates the old text for up to 5 s after an edit. Its successor looked for the rule in the text of that evaluation's time, which no longer had it.

**Fix.** If the state has a rule that no text has had since, the successor takes it from a text that was replaced up to 10 s before (`evaluatedText` in `rules/pass.go`).

**Test.** `TestASuccessorEndsARuleThatWasEvaluatedAfterItWasDeleted` failed before.

**Cost.** The two queries that a successor makes for any other deleted rule.

# SEC-1: a name with a dot turned off the limits of PromQL, and made a late rule record wrong values

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** Two queries that began with `a.b` each ended a node of 512 MiB, where `ab` got 422. The rule `room.heat @ end()`, evaluated late, recorded a later value.

**Cause.** Pail's parser takes names with dots and letters beyond ASCII. The lexer that Prometheus exports stops at them with an error, and both
`CheckText` and the rules' `calls` took that error for the end of the text.

**Fix.** Both use `query.Tokens`, which gives the lexer plain bytes in place of those.

**Tests.** `TestTokensReachTheEndOfWhateverTheParserTakes` on random texts, `TestLimitsOnTextHoldAfterAnyName`, `TestADottedNameDoesNotChangeWhatALateRuleRecords`, and on a real node `TestADottedNameDoesNotLiftTheLimitsOfPromQL`.

**Cost.** None.

**A try that failed.** Refusing every text at which the lexer stops refused LogQL rules, which pass through the same check.

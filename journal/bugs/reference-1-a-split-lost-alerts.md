# reference-1: splitting or joining rules could skip rows, end an alert or leave it to expire

Status: fixed

**Found by** the comparison with a plain reference, in `internal/rules/oracle`.

**How it showed.** A part that went to a longer offset was resolved and paged again, and one that went to a shorter offset skipped the rows between. If its rule moved on within seconds, or rows came during the edit, nobody repeated the alert.

**Cause.** Only a whole rule that moved kept its place in the rows. And the rule that let go and the one that took each decided for itself which alerts those were.

**Fix.** The rule that lets go decides, and writes the taker's name on each alert. The taker leaves them alone until it has reached their rows, or first takes them through the rows between (`portions.go`). A rule plays its part before it moves on. The copy of a rule begins where the original stands.

**Test.** `TestBakeriesThatOnceDisagreedAgree`.

**Cost.** After such an edit, a rewritten namesake waits for the others' groups, normally for up to 15 s and at most 5 minutes. It makes a query for each evaluation between the offsets, up to 360, and counts earlier ones as missed. An alert has one more optional field.

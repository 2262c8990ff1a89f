# RES-11: a rule group's name steered the terminal of whoever ran `pail rules list`

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** A name with `ESC]0;title BEL ESC[2J` was printed raw. `--json` printed a stored U+009B raw, which some terminals obey.

**Cause.** `describeGroups` printed names with `%s`, and JSON escapes only the controls below U+0020.

**Fix.** Names of groups and files, and the error of any command, pass through `render.Plain`. `--json` goes through `render.JSON`, which also escapes U+007F to U+009F.

**Tests.** `TestRulesCommandsPrintNoControlCharacters`, `TestJSONHasNoControlCharacters`.

**Cost.** None.

**Tried against the fix.** `pail rules show` still printed `ESC[2J`: YAML allows UTF-16, whose bytes can spell it in a comment. The command now prints such a file in UTF-8, and a lone carriage return or U+0085 as a newline, which means the same in YAML. The API still gives the bytes that were loaded. `TestARuleFileIsShownWithoutControlCharacters` was seen to fail without that.

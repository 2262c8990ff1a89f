# RES-11: a rule group's name steered the terminal of whoever ran `pail rules list`

Status: fixed

**How it showed.** A name with `ESC]0;title BEL ESC[2J` was printed raw. `--json` printed a stored U+009B raw, which some terminals obey.

**Cause.** `describeGroups` printed names with `%s`, and JSON escapes only the controls below U+0020.

**Fix.** Names of groups and files, and the error of any command, pass through `render.Plain`. `--json` goes through `render.JSON`, which also escapes U+007F to U+009F.

**Tests.** `TestRulesCommandsPrintNoControlCharacters`, `TestJSONHasNoControlCharacters`.

**Cost.** None.

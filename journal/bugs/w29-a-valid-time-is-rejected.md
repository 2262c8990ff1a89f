# W29: a valid time is rejected if it would be recent in another unit

Status: open

**Found by** reading the manual, which admitted it.

**How it shows.** A device whose clock was never set logs a line half an hour into 1970, and gets 400. P27 once promised that any time is accepted.

**Cause.** That number of nanoseconds is today's time in milliseconds.

**Fix.** None is possible. A sender that uses the wrong unit sends the same number, and P129 promises it a refusal. Refusing loses nothing in silence.

**Test.** `TestBugALineOfTheFirstHourOf1970IsStored` in cmd/pail.

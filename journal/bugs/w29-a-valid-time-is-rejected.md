# W29: a valid time is rejected if it would be recent in another unit

Status: limit

**Found by** reading the manual, which admitted it.

**How it shows.** A device whose clock was never set logs a line half an hour into 1970, and gets 400. P27 once promised that any time is accepted.

**Cause.** That number of nanoseconds is today's time in milliseconds.

**Why no fix is possible.** These two histories send the same line, with the time 1800000000000 ns:

1. A device whose clock began at zero logs it 30 minutes after starting.
2. A program logs it on 15 January 2027, and sends milliseconds by mistake.

P27 once promised to store the first, and P129 promises to refuse the second. Pail refuses both, which loses nothing in silence.

**Test.** `TestBugALineOfTheFirstHourOf1970IsStored` in cmd/pail.

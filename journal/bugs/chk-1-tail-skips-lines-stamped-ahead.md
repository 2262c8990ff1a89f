# CHK-1: a live tail never sends a stored line that is stamped over a minute ahead

Status: fixed

**Found by** the outside check of the promises, with seed 11 at 563640f.

The witness found it at 563640f, with the seed 11. Eleven writes were stamped ten minutes ahead. A tail that opened eight minutes later stayed open past their time, and never sent them.

It came with 9e1586f, since which a tail follows commits. The first batch ends a minute from now, and later polls read only new commits, so a line that is already stored and is later than that is in neither.
Before, the tail sent it when its time came. The line is stored, and a query finds it.

**Fix.** The first poll also reads, at the same snapshot, the lines beyond the backlog's end. They do not count towards `limit`. If they are more than a query may return, the tail sends the earliest,
goes on, and closes with a reason when the rest are due. Its cursors carry that time, so a resumed tail does the same.

**Tests.** `TestATailSendsAStoredLineThatIsStampedAhead`, `TestFollowerReturnsStoredLinesThatAreStampedAheadBesideItsBacklog`, `TestFollowerGoesOnUntilALineAheadThatDidNotFitIsDue`.

**Cost.** One more scan as a tail opens, and up to 100,000 more lines in its first batch if a sender's clock is fast.

# RUL-19: the page left out the newest part of a long range

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** With "Last 30 days", a series that began a minute ago gave "Nothing matches", and the history said that no alert had fired while one did.

**Cause.** The steps of a graph are round, so that they stay put, and the last was the one before the range's end: up to two hours before it.

**Fix.** A graph has one more point, at the range's end. The history, whose points each cover the step before them, now goes on to the step after the end, as the volume of logs did.

**Tests.** web/test: "a graph of 30 days has the series that began a minute ago" and "the history of 30 days has the alert that fires now".

**Cost.** A graph makes a second query, of one step.

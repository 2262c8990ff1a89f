# metrics-10: the cache answers one query with another's result

Status: fixed

**Found by** a model that tested metrics.

**How it showed.** `count(m > 1s)` got the answer of `count(m > 1001ms)`.

**Cause.** The key was the printed expression, and the printer rounds a duration that is used as a number.

**Fix.** The key also has every float and duration of every node of the expression, found by reflection.

**Test.** `TestGraphsThatArePrintedAlikeAreKeptApart`.

**Cost.** None was seen.

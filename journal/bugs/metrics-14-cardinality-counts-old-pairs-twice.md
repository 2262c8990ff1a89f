# metrics-14: cardinality counts an old pair more than once

Status: fixed

**Found by** a model that tested metrics.

**How it showed.** For a pair that b2bf69e stored, `count(up)` was 200 and the cardinality API said about 350.

**Cause.** Each piece that had one of the replicas counted the series.

**Fix.** A piece says that it has met such a series, and the query's node then counts them all itself. The sign is a count of zero, which older nodes add up without harm.

**Test.** `TestAPairThatWasStoredInFormat2CountsOnce`.

**Cost.** Such a count fetches the samples to one node.

# mends-2: `irate` goes by the shortest of the intervals that end together

Status: fixed

**Found by** a model that tested the fixes to metrics.

**How it showed.** Two workers with equal resources exported deltas on the clock, every 60 s and every 10 s. `irate` was 61 and then 1, for a steady 11, with no warning. 872a33df does the same.

**Cause.** Deltas of one millisecond are one sample, and only the shortest of their intervals was kept.

**Fix.** The shard sends each delta's interval, and the sum of those that are as long, and each such sum is weighed by itself. A node of 872a33df skips those, and answers as it did.

**Test.** `TestEachDeltaOfAMillisecondHasItsOwnInterval`.

**Cost.** Deltas of different lengths that share a millisecond are sent between nodes twice.

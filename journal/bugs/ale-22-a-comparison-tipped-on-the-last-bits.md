# ALE-22: a replay pages when a comparison tips on the last bits of a sum

Status: limit

**Found by** whom was not recorded.

**How it showed.** With every row on time, `avg(heat) != avg(recorded_heat)` fired twice with replays, and never without.

**Cause.** A replay adds series up in another order than the evaluation did (ALE-19).

**Fix.** In a replay, `a > b`, `a < b` and `a != b` between series do not hold if their ratio is within 1e-14 of 1. So too for `a - b` against 0 and `a / b` against 1, beside `and`, `or` and `unless`, and in recording rules (`rules/rounding.go`).

**Tests.** `TestReplaysAloneFireNothingForWhatRulesReadOfEachOther`, whose five cases of this failed before.

**Cost.** The replays of such a rule read its rows twice, and miss a late row that makes so small a difference.

**Averages.** `==`, `bool`, a fixed threshold or `floor` could still tip, and a margin there would drop real late alerts. Sums keep what rounding loses, and so were already the same in any order. But an average divided the sum and that rest apart.
It now first splits them anew, by their total alone, both in pieces and in the engine (`metrics/query/average.go`). Test: `TestTheLastBitsDoNotTipAComparisonDeepInARule`, two of whose cases failed before.
This holds for every query. An `avg` can differ from Prometheus's in its last bit, and one that is not left to the pieces makes one more pass over its input.
Over 3,000 series and 480 steps, in one run each, that pass took `avg` in a subquery from about 0.2 s to 1.1 s, and `avg(m or m)` from 1.4 s to 2.0 s (the first figures are those of `sum`).
It also copies the input. At first the forecast did not count that: 51 MiB were allocated in the subquery, and 22 charged. Now it does (`TestAnAverageIsChargedForTheCopyOfItsInput`), so such an `avg` meets the limit of a query's memory up to twice as soon.

A first version divided the rounded total. Three series at 0.95 then averaged 0.9499999999999998, which trips `avg(m) < 0.95`. metrics `TestTheAverageOfEqualValuesIsThatValue` failed for it.
`TestAveragesOfOddValuesAreThoseOfTheEngine` holds overflows, infinities, NaN and histograms to Prometheus's answers.

**Deviations.** The engine's `stddev` and `stdvar` depended on the order of their series, which an operator leaves to chance in a range query.
Pail now computes them itself, from each group's values in ascending order (`metrics/query/deviation.go`).
Tests: `TestAggregatesHaveTheSameBitsInAnyOrderAndAnyShards` and `TestTheLastBitsOfAStddevDoNotTipAComparison`.
Sorting the input and replaying with a query for each evaluation was tried first. It was undone, since an alert on hours of such a recorded series then takes hundreds of queries for each replay.
Dealing the sorted values out to the series does not work either, because the engine puts the series in the order of a map once more.

**What is left.** The order of the shards still decides a sum whose terms cancel to 30 digits, and the sign of a `min`, `max` or `quantile` that is zero.
An exact sum needs a number of any length in each cell of an aggregation. Test: `TestBugASumThatCancelsIsTheSameInAnyShards`.

**Attempt.** A sum went to the engine, which adds in the order of the labels, whenever what it keeps of the rounding was itself rounded. The marked test passed.
But some shards then give the exact sum and others the engine's inexact one, and 37 of 100 orders of five such terms still differed.
An ordinary sum of 100,000 values between 0.001 and 10^9 also went to the engine, which holds all its input. So it was not kept.

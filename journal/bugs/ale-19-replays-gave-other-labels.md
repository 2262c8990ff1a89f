# ALE-19: a replay paged with no late row, since it gave an alert other labels

Status: fixed

**Found by** whom was not recorded.

**How it showed.** With every row on time, a rule with `avg(...)` and `{{ $value }}` in a label fired 31 alerts with replays and 26 without. A rule with `for` and `{{ now }}` in a label, which can never fire, fired.

**Cause.** A replay adds series up in another order than the evaluation did, so the last bits differ, and with them the label. And only `$value` and `.Value` were known to make labels change.

**Fix.** If a rule adds rows up or reads recorded series, a replay leaves out each sample whose labels change when its value moves by a billionth. So a severity that is chosen by the value is still replayed, and the digits of a sum are not.
`now`, and a template that begins by printing all its data, count as changing labels.

**Tests.** `TestTheLastBitsOfASumGiveAReplayNoNewAlert`, `TestAReplayKnowsThatLabelsCanChangeWithTheTime`. Both failed before.

**Cost.** Late rows are missed for those samples, which is part of RUL-9. Replays of such rules expand their labels up to three times.
A sum whose terms nearly cancel can be off by more than a billionth, and a comparison can still tip on the last bit (ALE-22).

# ALE-22: a replay pages when a comparison tips on the last bits of a sum

Status: partly fixed

**How it showed.** With every row on time, `avg(heat) != avg(recorded_heat)` fired twice with replays, and never without.

**Cause.** A replay adds series up in another order than the evaluation did (ALE-19).

**Fix.** In a replay, `a > b`, `a < b` and `a != b` between series do not hold if their ratio is within 1e-14 of 1. So too for `a - b` against 0 and `a / b` against 1, beside `and`, `or` and `unless`, and in recording rules (`rules/rounding.go`).

**Tests.** `TestReplaysAloneFireNothingForWhatRulesReadOfEachOther`, whose five cases of this failed before.

**Cost.** The replays of such a rule read its rows twice, and miss a late row that makes so small a difference.

**Why the rest stays.** `==`, `>=`, `bool`, a fixed threshold or `floor` can tip too (`TestBugTheLastBitsDoNotTipAComparisonDeepInARule`). A margin there would drop real late alerts, such as a count that is just at its threshold,
and so would leaving those rules out of replays. A lost alert is worse. Nor is there one answer to repeat: the order of an evaluation's sums depends on where its series lie, so it may tip without any replay.

**Meanwhile.** Compare sums with a margin.

# ALE-22: a replay pages when a comparison tips on the last bits of a sum

Status: open

**How it showed.** With every row on time, `avg(heat) != avg(recorded_heat)` fired twice with replays, and never without.

**Cause.** A replay adds series up in another order than the evaluation did (ALE-19).

**Way out.** To have a replay ignore a difference in the last bits.

**Test.** internal/rules: TestBugTheLastBitsDoNotTipAComparisonInAReplay.

**Meanwhile.** Compare sums with a margin.

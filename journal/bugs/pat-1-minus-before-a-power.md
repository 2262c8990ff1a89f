# PAT-1: `-2 ^ 2` was 4 in LogQL

Status: fixed

**Found by** whom was not recorded.

**How it showed.** docs/logs.md says that operators behave as in PromQL, where it is -4.

**Cause.** The sign was read as a part of the number.

**Fix.** Before `^`, a minus applies to the power.

**Tests.** `operators.test`. Its case `-2 ^ vector(2) / 0` expected `+Inf`, which was the bug. It now expects `-Inf`, and the old answer is asked of `(-2) ^ vector(2) / 0`.

**Cost.** Such a query changes its answer.

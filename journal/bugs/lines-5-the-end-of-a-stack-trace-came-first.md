# lines-5: a stack trace that one push has whole is scrambled if an earlier push had only its end

Status: fixed

**Found by** a model that tested the fixes of logs and traces.

**How it showed.** Frames 3 and 4 were stored, and then all four in one push, between other lines. They came back as 3, 4, 1, 2.

**Cause.** Since the fix of [logs-2](logs-2-a-stack-trace-out-of-order.md) each line went by its first arrival, and nothing showed any more that a write had all the lines of a time.

**Fix.** The place of a line whose write has earlier and later ones is written with a leading zero, which earlier releases pass over. That write's copies count.

**Test.** `TestAPushThatHasAStackTraceWholeOrdersItThoughItsEndCameFirst` in internal/logs.

**Cost.** None.

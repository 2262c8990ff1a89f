# metrics-13: a bad parameter of a function gives a panic and 500

Status: fixed

**Found by** a model that tested metrics.

**How it showed.** `double_exponential_smoothing(m[5m], 1, 0.5)` got 500.

**Cause.** The engine's functions report errors by panicking, and the direct evaluator called them outside the engine.

**Fix.** It recovers, and leaves the query to the engine, which says what is wrong.

**Test.** `TestAFunctionThatRefusesItsParameterSaysWhy`.

**Cost.** None was seen.

# MET-17: a subquery's warnings depended on the evaluator

Status: fixed

**Found by** `TestSameAnswersAsOneNaiveNode`, with the seed 13904723552980384058.

**How it showed.** A subquery lacked the warning about two values for one time.

**Cause.** The engine selects over a subquery's whole range, and the direct evaluator only over its steps. So did a graph whose end is not on a step.

**Fix.** Both select over the same span.

**Test.** `TestBothEvaluatorsWarnOfTheSameSpan`.

**Cost.** Up to a step more is read on each side.

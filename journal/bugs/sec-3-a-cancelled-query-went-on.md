# SEC-3, SEC-6, SEC-7, LOG-3, MET-5: a cancelled query went on, and stopped other tenants' reads

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** A query computed for minutes after its client had left, in one match or in the stages of one line. Meanwhile it kept the tail from being trimmed, or held its lock,
and another tenant's reads got 503 or no answer.

**Cause.** A match looked at no context, nor did anything between two rows. Selectors of logs were matched under the lock that `Trim` needs.

**Fix.**

- Go's `regexp` can take its text from a reader. A match that may take over a few milliseconds gets one that yields to the scheduler, and ends when the context does.
  So no match is refused for its length. Selectors, filters, `| regexp` and templates all go through it. Finding all matches can take quadratic time, so Pail has its own loop for that.
- `label_replace` is Pail's own function in both languages, since the engine's cannot be stopped.
- The engine matches the selector of `info` itself. A function before it counts what that will take, and refuses over 2^27 steps.
- A row counts the work of each stage, term, test, field and call in a template, and looks at its context every 64 KiB of it. Comparisons in templates are counted too.
  Storage is given at most 32 hints of each kind, and 256 names.
- A selector of logs yields for each stream, since it may have thousands of plain matchers.
- No match runs under a lock that others need. Where a matcher is only a hint, it answers yes unless it is quick.
- A query that is not cancelled can keep a tail for two minutes too. Once the flushed commits that scans keep take more than the tails have left, the scans that have outlived a flush by a second are overtaken, and their queries start again.

**Tests.** On real nodes `TestARegexpStopsWhenItsClientLeaves`, `TestACancelledQueryDoesNotFillTheTail` and `TestASlowSelectorDoesNotHangOtherTenants`. In one process `TestASlowScanGivesWayOnlyWhenTheTailNeedsItsRoom`, `TestAQueryStopsInTheMiddleOfALine`,
`TestAQueryWithACostlyRegexpStopsAtItsTimeout`, `TestInfoIsNeitherSlowNorWrongForARegexp`, `TestASelectorOfManyMatchersStopsBetweenStreams`, `TestEveryKindOfMatchStopsWithItsContext`, `TestNoPipelineTakesLongOrMuchForOneRow` and `TestOrdinaryStagesTakeALongLine`.

**Cost.** A match on a long text loses Go's search for a literal prefix. `label_replace` now works step by step, as `abs` does, where it worked once for a series: its matches are remembered,
but it copies the points. A count of it over 3,000 series and 240 steps took 161 ms, where it took 28. Most cases of `BenchmarkRows` were within a tenth, and two were a quarter and a third slower, in one run on a busy machine.
Like `abs`, it hands on a range query's series in no fixed order, which decides ties in a `topk` above it.
A query that is overtaken in that way at each of its starts gets 503, where it was the other tenants' reads that did.

**A way not taken.** Refusing a match whose instructions times bytes pass a bound would refuse a large variable on a long line, and make the answer depend on the rows that a scan happens to meet.

**Tried against the fix.** Two things broke.

- Over several steps, `topk`, `bottomk` and `limitk` above `label_replace` picked other series at each request. Below those three, the engine's own `label_replace` is now used where that is safe:
  the expression has at most 256 instructions, the engine's fork of `regexp` compiles it to the same program as Go does, and the forecast of all such matches is within 2^26 steps, which cannot be stopped.
  If the forecast is over that, the query starts again with Pail's own, and ties have no fixed order. LogQL sorts each operand, and is not affected.
  Tests: `TestLabelReplaceLeavesRanksAsTheyWere`, `TestLabelReplaceUnderARankIsNeitherWrongNorRefused` and `TestLabelReplaceUnderARankStopsAtItsTimeout`.
- When one slow scan filled the tails, every scan that had outlived a flush was overtaken with it, whoever's it was and however little it kept. Now only those that keep at least half as much as any are.
  Test: `TestAScanThatKeepsLittleIsNotOvertakenWithOneThatKeepsMuch`. `TestAScanIsNotOvertakenWhileAThirdOfTheTailIsFree` held before too.

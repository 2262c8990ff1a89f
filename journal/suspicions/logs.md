# Suspicions about logs

- **A tail reads a whole second again for each late line.** No longer: it reads by commit (LOG-1). `TestFollowerReadsInPartsWhatOneQueryCannotHold` gives it a backlog far above a query's memory, and every line comes.
- **`Follow` catches up on only the newest 100,000 lines.** No longer: it resumes from a cursor. `TestAResumedFollowerCatchesUpWithMoreLinesOfOneTimeThanTwoQueriesReturn` has 200,001, all flushed.
- **Over 200,000 lines with one time cannot all be read.** For a tail that was so, and is [TAI-4](../bugs/tai-4-tail-closes-at-one-time.md). A query returns the first or last `limit` of them, as it promises.
  Loki's API has no cursor, so the rest take a filter, or SQL. That is a limit and no wrong answer.
- **A row with about 1,000 metadata passes `| logfmt` in the tail, and fails it after a flush.** That was PAT-2. `TestAParserTreatsARowWithMuchMetadataAlikeBeforeAndAfterAFlush` now tries it through a real flush, with 990, 1,000 and 1,500.
- **`null` in OTLP JSON.** That was TAI-1. `TestANullFieldIsAnAbsentOne` has `traceId` and `doubleValue`, and passes.
- **`-2 ^ 2` is 4 in LogQL.** It is -4: `operators.test` in internal/logs/logql/testdata has it alone, in a sum and on a vector.

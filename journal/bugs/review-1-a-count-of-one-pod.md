# review-1: a count of one pod makes later counts count a retried write twice

Status: fixed

**Found by** a model that reviewed the code.

**How it showed.** A write and its retry lay in two blocks, and in one of them the stream's pods filled several sections of the index. After a count of one pod, the service's 9,100 lines counted as 9,110.

**Cause.** The search for a run's copies in another block left out the sections that the query's matchers ruled out. Its result was remembered under a name without the matchers, so later queries took those rows to have no copy.

**Fix.** The search no longer looks at the matchers, so its result depends on the two blocks alone.

**Test.** `TestACountOfOnePodChangesNoLaterCount` in internal/logs.

**Cost.** A count of one pod loads all of its stream's sections in the blocks that overlap its rows, as a count of the service does.

# PQL-8: `sort_by_label` over long labels could not be stopped, and took memory that nobody paid for

Status: fixed

**Found by** whom was not recorded.

**How it showed.** With a timeout of 0.5 s, a sort of 3,000 series by a label of 10 KB still ran after 100 s. Sorting two series by labels of 2 MB allocated 494 MB. `label_join` makes such labels from short ones.

**Cause.** For every comparison, the engine splits both values into runs with a regular expression. It looks at its context only between steps.

**Fix.** Pail has its own `sort_by_label` and `sort_by_label_desc` (`query/natural.go`). They compare in place, and give way as they go.

**Tests.** `TestSortingByLongLabelsStopsAtItsTimeout` and `TestSortingByLongLabelsTakesLittleMemoryBesideThem` were seen to fail without the fix. `TestSortingByLabelsGivesTheEnginesOrder` compares random sorts with the engine's.

**Cost.** If Prometheus changes its order, that test fails, and this code must follow.

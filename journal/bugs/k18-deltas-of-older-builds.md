# K18: deltas that were stored before format 3 have a wrong rate

Status: open

**Found by** a reading of the journal and the manual.

**How it showed.** Steady deltas have a rate of 0. Exponential histograms from before PQL-1 lack their zero threshold.

**Cause.** Those builds stored neither. Deltas of 100 and a counter that stands at 100 are the same rows, and the rate of the second is 0.

**Fix.** None was tried. The samples cannot tell, but the stored metadata has the type `unknown` for deltas, and `counter` for totals. Untyped metrics from remote write have that type too.
`sum_over_time` is right for the deltas, and any that are sent again take their place.

**Test.** `TestBugDeltasThatWereStoredAsPlainSamplesHaveTheirRate`.

**Cost.** None.

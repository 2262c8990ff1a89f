# K18: deltas that were stored before format 3 have a wrong rate

Status: open

**Found by** a reading of the journal and the manual.

**How it showed.** Steady deltas have a rate of 0. Exponential histograms from before PQL-1 lack their zero threshold.

**Cause.** Those builds stored neither. Deltas of 100 and a counter that stands at 100 are the same rows, and the rate of the second is 0.

**Why no fix is possible.** A sender of deltas of 100 every 10 s needs a rate of 10. A sender of a cumulative counter that stands at 100 needs a rate of 0. Those builds stored the same samples for both.
`sum_over_time` is right for the deltas, and any that are sent again take their place.

**Test.** `TestBugDeltasThatWereStoredAsPlainSamplesHaveTheirRate`.

**Cost.** None.

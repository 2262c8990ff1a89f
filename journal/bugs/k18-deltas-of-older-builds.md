# K18: deltas that were stored before format 3 have a wrong rate

Status: limit

**Found by** a reading of the journal and the manual.

**How it showed.** Steady deltas have a rate of 0. Exponential histograms from before PQL-1 lack their zero threshold.

**Cause.** Those builds stored neither. Deltas of 100 and a counter that stands at 100 are the same rows, and the rate of the second is 0.

**Why no fix is possible.** These two histories were sent to b2bf69e, and it gave the same series, samples and metadata for both.

1. An OTLP sender reports a delta of 100 every 10 s, for a metric without a description or a unit. Its rate is 10.
2. Remote write brings a counter of that name that stands at 100. Its rate is 0.

With a description, the deltas get metadata of the type `unknown`. But so does every untyped metric of remote write, such as node-exporter's `node_netstat_*` counters.
`sum_over_time` is right for the deltas, and any that are sent again take their place.

**Test.** `TestBugDeltasThatWereStoredAsPlainSamplesHaveTheirRate`.

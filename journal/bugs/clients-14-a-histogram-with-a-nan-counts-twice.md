# clients-14: a delta histogram with a NaN counts twice on a retry

Status: fixed

**Found by** a model that tested the clients.

**How it showed.** Five observations that were sent as protobuf and again as JSON counted as ten.

**Cause.** JSON does not carry a NaN's bits, and deltas were equal only if their bytes were.

**Fix.** Reading takes all NaN sums for one. Changing the bits in the decoder would have made a retry across the upgrade count twice.

**Test.** `TestAHistogramThatIsRetriedWithAnotherNaNCountsOnce`.

**Cost.** Both copies of a delta stay stored.

# places-4: after one stall of the bucket, writes with new series stayed slow

Status: fixed

**Found by** a model that tested the fix of [K7](k7-established-series-are-refused-as-new.md), which caused it.

**How it showed.** A tenant brought 25 new series a second, and the bucket stalled for 4 s. From then on its writes took 3 to 6 s. On a stand-in for Google's store, which takes one write a second to an object, that needed no stall.

**Cause.** The write that had waited longest made the put for all, and ended it as its own time ran out. Writes then went on to further judges, whose puts, one after another, left the keeper no time to read and put.

**Fix.** The put belongs to the ledger, and outlasts the writes that wait. A ledger that only loses to rivals refuses the write, and does not pass it on to one more. And a ledger leaves room between its puts, so that each side of a partition gets its turn.

**Test.** internal/access/quota: `TestNewSeriesGetTheirPlacesInTimeAgainAfterAStall` and `TestOneJudgesSteadyNewSeriesDoNotKeepAnothersOut`.

**Cost.** While new series keep coming, their writes wait up to half a second more. Many ledgers at once, as when no node reaches another, can get such writes 503.

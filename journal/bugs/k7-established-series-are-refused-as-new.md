# K7: at the series limit, established series are refused as new

Status: partly fixed

**Found by** a model that read the journal and the manual against the promises.

**How it showed.** A keeper was killed within 30 s of the start of 50 series. A flood came first afterwards and took their places, so their samples were lost. The loss of `quota/` did the same to all series.

**Cause.** The next keeper knew only what the last had saved.

**Fix.** It asks the shards before it refuses any, as for [record-1](record-1-a-new-series-limit-refuses-established-series.md).
New series are also saved within a few seconds, so that a crash seldom lets a tenant pass its limit.

**What is left.** If no query node answers at that moment, or one metric's series pass a query's memory, the keeper goes by what was saved.
Series of the last second before a crash keep their places, but a flood can take as many again, so the tenant passes its limit by those.
After 10 to 20 minutes without a write, as in a long outage, all places are free as before.

**Test.** lab/sim: `TestTheSeriesLimitIsExactThroughACrashSomeSecondsAfterItWasReached` and `TestSeriesThatBeganJustBeforeACrashAreNotRefused`. For the rest, `TestBugTheSeriesLimitIsExactThroughACrashJustAfterItWasReached`, and internal/access/quota: `TestBugSeriesThatBeganJustBeforeACrashKeepTheirPlacesWithoutAQueryNode`.

**Cost.** As for record-1.

# K7: at the series limit, established series are refused as new

Status: partly fixed

**Found by** a model that read the journal and the manual against the promises.

**How it showed.** A keeper was killed within 30 s of the start of 50 series. A flood came first afterwards and took their places, so their samples were lost. The loss of `quota/` did the same to all series.

**Cause.** The next keeper knew only what the last had saved.

**Fix.** A write that gets new places waits until they are in the bucket. They go to a second, small object under `quota/`, so that a large tenant does not put all its series each time.
The next keeper also asks the shards before it refuses any, as for [record-1](record-1-a-new-series-limit-refuses-established-series.md). That alone let a flood take the tenant past its limit after a crash.

**What is left.** If the bucket has not taken the places within 2 s, the write goes on without. A crash just then leaves only the shards' answer, and so does a new limit. A flood can then take the tenant past its limit.
After 10 to 20 minutes without a write, as in a long outage, all places are free, as P274 says.

**Not tried.** Under a new limit, the keeper could keep places for the series that have recent samples, less those that rules record. A write whose places are not saved could be refused, at a cost in availability.
Nodes of 872a33df do not read the second object, so the limit can also be passed during an upgrade.

**Test.** lab/sim: `TestTheSeriesLimitIsExactThroughACrashJustAfterItWasReached`. internal/access/quota: `TestSeriesThatBeganJustBeforeACrashKeepTheirPlacesWithoutAQueryNode` and `TestTheLimitIsExactThroughCrashAfterCrash`.
The rest is `TestBugANewLimitIsNotPassedByAFloodThatComesFirst`.

**Cost.** Under a series limit, a write with a new series takes one more put, which writes at the same time share. It waits 2 s at most, buffered or not, and twice that if it has replica labels.

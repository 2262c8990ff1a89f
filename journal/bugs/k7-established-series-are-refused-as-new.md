# K7: at the series limit, established series are refused as new

Status: partly fixed

**Found by** a model that read the journal and the manual against the promises.

**How it showed.** A keeper was killed within 30 s of the start of 50 series. A flood came first afterwards and took their places, so their samples were lost. The loss of `quota/` did the same to all series.

**Cause.** The next keeper knew only what the last had saved.

**Fix.** A place is given by a conditional put, to a second, small object under `quota/`, so that a large tenant does not put all its series each time. A ledger whose put is refused reads what the other has given, and judges again.
So the limit is exact through crashes, on a slow bucket and in a partition. A first form gave the place in memory, and went on if two gets and a put took over 2 s together. It also took a read that had failed for done.

Before a keeper first refuses a series it asks the shards, as for [record-1](record-1-a-new-series-limit-refuses-established-series.md). That alone let a flood that came first take the tenant past a new limit.
So a keeper that finds no active series asks them at once, and keeps places free for 10 minutes for those that they list. It leaves out the metrics that the tenant's rules record, and series with `otel_scope_name` or `otel_sender_id`, which a listing may have added.

**What is left.** A flood can still take a tenant past a new limit by its established series, if the shards take over 2 s to list them, or if they are among those left out.
So it can if the keeper changes before they are next written, or if the limit was last set within 20 minutes. None of these loses a row. But if the listing fails, or does not end within 20 s, established series that it lacks are refused once a flood has taken the places.
Nodes of 872a33df do not read the second object, and give a place before they put it. So during an upgrade a tenant can pass its limit, and a series that one judge has just taken can be refused by the next.
A model that tested the fix saw 8 and 66 writes lose a row or two in that way, and 163 in a rolling restart of 872a33df alone. Which build refused them was not found out. With only this build, 20 faults lost none.

**Why no fix is possible** while the shards do not answer. A tenant gets a limit of 1,000, and a write brings 1,000 new series. If it has no others, P97 wants them stored, and P35 wants no refusal. If it has 100 others, P274 wants 100 refused. Only the shards can tell which.
The other cases need the listing to be stored, or to show a series as it was sent, and neither was tried.

**Test.** internal/access/quota: `TestANewLimitIsNotPassedByAFloodThatComesFirst`, which was marked, `TestPlacesOutlastACrashOnASlowBucket`, `TestJudgesThatCannotReachEachOtherGiveEachPlaceOnce` and `TestTheLimitIsExactThroughCrashAfterCrash`.
lab/sim: `TestANewLimitKeepsPlacesForEstablishedSeriesButNotForRecordedOnes`. The rest is `TestBugANewLimitIsNotPassedWhileTheShardsAreSlowToList`.

**Cost.** Under a series limit, a write with a new series waits for one more put, which writes at the same time share. A write with replica labels waits for two. Such a write is refused while the bucket takes no puts, even if it is buffered.
A tenant's first writes under a new limit, or after 20 idle minutes, wait up to 2 s for two listings.
While every put takes over 3 s, several judges compete, and most such writes get 503. With puts of 3.2 s, 7 of 69 got through, against 31 of 48 before this fix, and 37 of 65 without a limit.

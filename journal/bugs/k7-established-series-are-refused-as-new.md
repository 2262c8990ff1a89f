# K7: at the series limit, established series are refused as new

Status: limit

**Found by** a model that read the journal and the manual against the promises.

**How it showed.** A keeper was killed within 30 s of the start of 50 series. A flood came first afterwards and took their places, so their samples were lost. The loss of `quota/` did the same to all series.

**Cause.** The next keeper knew only what the last had saved.

**Fix.** A place is given by a conditional put, to a second, small object under `quota/`, so that a large tenant does not put all its series each time. A ledger whose put is refused reads what the other has given, and judges again.
So the limit is exact through crashes, on a slow bucket and in a partition. A first form gave the place in memory, and went on if two gets and a put took over 2 s together. It also took a read that had failed for done.

Before a keeper first refuses a series it asks the shards, as for [record-1](record-1-a-new-series-limit-refuses-established-series.md). That alone let a flood that came first take the tenant past a new limit.
So a keeper that finds no active series takes a census: it asks the shards at once, and keeps places free for 10 minutes for those that they list. Its first form had four gaps:

| The limit was passed | Now |
|---|---|
| by series with `otel_scope_name` or `otel_sender_id`, which were left out, since a listing adds those labels where senders collide | The shards list series as they were sent |
| if the keeper changed before the established series were next written | The second object says until when each keeper must take a census |
| if the limit was removed and set again within 20 minutes | It also says since when the limit holds, and a later number begins a census |
| if the listing took over 2 s | New series wait 8 s for it, and their node waits for the keeper. This narrows the gap, and does not close it |

On real processes, five tenants had 85 series of every kind, and then a flood of 1,000 against a limit of 1,000. By when the limit was set and the keeper killed, 0, 1, 5 or 85 of the flood were refused. Now 85 are for each.

**What is left.** A flood can take a tenant past a new limit by its established series if the shards do not list them within 8 s, or 2 s for the limit on replicas. So it can by those that have the name of a metric that the tenant's rules record, such as `ALERTS`.
Neither loses a row. But if the listing fails, or does not end within 20 s, established series that it lacks are refused once a flood has taken the places.
A query node of 872a33df still adds labels, so a census that it answers keeps a place for each colliding sender, for 10 minutes. [places-5](places-5-an-upgrade-refuses-established-series.md) has the rest of what an upgrade does.

**Why no fix is possible** when the shards do not answer while a write may wait. A tenant has written without a limit, and gets one of 1,000. The query nodes hang, and a write brings 1,000 new series.
In one history the tenant had no series, and P97 wants all stored. In another it had 100, and P274 wants 100 refused. Their writes met no keeper, and are in blocks and segments, which the query nodes read.
To refuse the write until they are back breaks P290, by which writes go on without query nodes. To store it and take places away later breaks P97, by which a series keeps its place. So P274 and P290 conflict.
This holds for the design as it is. Counting the series of every tenant, limited or not, would avoid it, at a round trip for every write. So would letting an ingester read the blocks itself. Neither was tried.
A write may wait for 15 s and not 8, but then has no time to be committed, and OTLP's senders give up after 10 s.

For recorded names, nothing stored says whether a rule or a client wrote a series. If a client did, P274 wants its place kept. If a rule did, a kept place refuses a series of a tenant that is under its limit.

**Test.** internal/access/quota: `TestANewLimitIsNotPassedByAFloodThatComesFirst` and `TestANewLimitIsNotPassedWhileTheShardsAreSlowToList`, which were marked, the others of census_test.go, `TestPlacesOutlastACrashOnASlowBucket`,
`TestJudgesThatCannotReachEachOtherGiveEachPlaceOnce` and `TestTheLimitIsExactThroughCrashAfterCrash`. internal/cluster: `TestAKeeperWhoseShardsAreSlowToListIsWaitedFor`.
lab/sim: `TestEstablishedSeriesThatTheKeeperDoesNotKnowAreNotRefusedAsNew` and `TestANewLimitKeepsPlacesForEstablishedSeriesButNotForRecordedOnes`. The rest is `TestBugANewLimitIsNotPassedWhileTheShardsTakeLongerThanAWriteMay`.

**Cost.** A write with a new series waits for a put, which is [places-6](places-6-new-series-wait-for-the-bucket.md).
Under a new limit, or after 20 idle minutes, it also waits for the census, 8 s at most, and so it does at each change of keeper in the next 10 to 20 minutes.

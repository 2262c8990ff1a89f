# cluster-2, cluster-5, cluster-6: listed series take places that no client uses

Status: fixed

**Found by** a model that tried to break the fixes to the cluster.

**How it showed.** With 300 of 1,000 places taken by colliding OTLP senders, 502 of 600 new series were refused. The series of a renamed rule did the same. A limit that was set a second time still refused established series.

**Cause.** For [record-1](record-1-a-new-series-limit-refuses-established-series.md), a keeper gave a place to every series that the shards listed, and asked them only once. A listing cannot say who wrote a series, and adds labels where senders collide.

**Fix.** A listed series takes a place only when a client writes it. It is known with and without the added labels. The shards are asked again under another limit, or some minutes after a failure.
To keep the limit exact through a crash, new series are saved within a few seconds.

**Test.** lab/sim: `TestWhatARemovedRuleRecordedTakesNoPlaces` and `TestEstablishedSeriesThatTheKeeperDoesNotKnowAreNotRefusedAsNew`. internal/access/quota: `TestTheShardsAreAskedAgainUnderAnotherLimit` and `TestAFewNewSeriesAreSavedWithinSeconds`.

**Cost.** Up to a put a second for a limited tenant whose series keep changing.

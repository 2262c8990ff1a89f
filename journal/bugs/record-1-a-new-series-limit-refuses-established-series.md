# record-1: a series limit that is set during a flood refuses the established series

Status: fixed

**Found by** a model that tested a cluster under load and faults.

**How it showed.** A tenant wrote 100 series of `up`, and was given a limit of 1,000. A flood took all the places before the next scrape, and from then on every write of `up` got 400.

**Cause.** The keeper knew only the series that it had judged, so under a new limit every series was new.

**Fix.** Before a keeper first refuses a series, it asks the shards which series have samples of the last 10 minutes. For the next 10 minutes those get places whatever the limit.
Taking everything for a while would have let the flood in for good. Counting the listed series against the limit would have given places to what rules record.
What remains when the shards cannot answer is [K7](k7-established-series-are-refused-as-new.md).

**Test.** lab/sim: `TestEstablishedSeriesThatTheKeeperDoesNotKnowAreNotRefusedAsNew`.

**Cost.** Each new keeper of a tenant that is at its limit lists its series once. Meanwhile a write that would lose series waits 2 s and then gets 503, for 20 s at most.
The tenant can end up above its limit, by the established series whose places the flood took first.

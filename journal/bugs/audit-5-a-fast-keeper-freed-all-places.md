# audit-5: a keeper with a fast clock freed all places under a series limit

Status: fixed

**Found by** a model that tested limits under wrong clocks. 872a33df has it too.

**How it showed.** A node whose clock was 21 minutes ahead became the keeper. A flood took every place, and the established series got 400.

**Cause.** By that clock the stored places had expired, and no series had samples of the last 10 minutes.

**Fix.** A node that is over a minute ahead of a fresh checkpoint's time lists the series by the bucket's clock, and so keeps their places as under a new limit.
A jump of a running keeper's clock ages its places by one period at most, and a jump back no longer stops their ageing. No test covers those two, since tests cannot move the wall clock alone.

**Test.** lab/sim: `TestAKeeperWhoseClockIsAheadRefusesNoEstablishedSeries`.

**Cost.** A listing just after a long stop waits for the next checkpoint. If it is the bucket's clock that is behind, a new limit keeps places for older series too, for 10 minutes.

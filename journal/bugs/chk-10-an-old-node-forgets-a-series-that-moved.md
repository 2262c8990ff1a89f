# CHK-10: in a long upgrade, an old node refuses an established series that had moved to new nodes

Status: partly fixed

**Found by** whom was not recorded.

**How it shows.** A tenant is at its series limit during an upgrade from c82c954 or earlier. A series goes only to new nodes for 10 to 20 minutes, while new series go to old ones.
If it is then sent to an old node, it is refused as a new series, against P97. The reply says so. New nodes still take it.

**Cause.** The builds know a series by different numbers ([SEC-24](sec-24-chosen-names-shared-a-place.md)). This build reads the earlier one's places ([CHK-7](chk-7-an-upgrade-forgot-the-active-series.md)), but does not renew them.
So the place runs out there, and another series takes it.

**Fix.** A keeper of this build judges for both, and remembers which series have taken their places along. It now grants those to an old node for as long as they are active.
cluster `TestASeriesKeepsItsPlaceWhenItGoesBackToAnEarlierBuild` is the marked test, which failed before. It also shows that other series are still refused.

**Cost.** The old nodes' count can pass the limit by the series that come back. Each of those has a place in the new nodes' count.

**What is left.** The tenant's keeper is an old node, or has changed since the place ran out, or the series began at a new node. `TestBugASeriesKeepsItsPlaceWhenItGoesBackToAKeeperOfAnEarlierBuild` has the first.
A judge could renew its series in the earlier build's object too. But it reads that object back, and would count each new series twice until it is written again.
That refuses series of tenants that are under their limit, which is worse. It was not built.

**Meanwhile.** Raise the limit for the upgrade, or finish it within 10 minutes.

# COL-3: after a partition, several leaders stayed apart while the store was busy, and kept it busy

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** Thirty seconds after all links of forty simulated nodes were mended, there were 4 leaders.

**Cause.** The sides found each other only through the stored roster, whose requests give up after 5 s. Nobody called a node that was listed as absent.

**Fix.** Twice a second a leader asks one absent node for its roster, and gives way if that is later. The rule is that of the stored roster: a leader with more followers
begins a later term instead, so a node that is cut off one way cannot depose it. The call is a new one. A heartbeat would have made the caller a member of the other side.

**Tests.** `TestLeadersFindEachOtherWithoutTheBucket` and `TestLargeServiceReturnsAfterLinksAreMended`, in lab/sim.

**Cost.** A new call between nodes, which an older node refuses without harm. A node is listed as absent for 3 minutes, so after a longer partition the sides still join through the bucket.
By then they call each other's writers again, and do not read their lanes from the store.

**Also.** `TestHazard33TwoLeadersWriteByTurns` had begun to fail about once in five runs, with too few turns. Two leaders that happen to be in step would have the same one lose every checkpoint,
so a leader that loses one now tries the next half an interval sooner.

**Tried against the fix.** One or three of seven nodes, with the leader, cut off one way, in each direction, with refused and with lost calls, and without the stored roster.
The terms kept still, writes were read across the cut, and there was one leader 15 s after it (`TestLeadersKeepStillWhileACutGoesOneWay`).

# WRI-7: rows older than the retention got a token, and vanished an hour later

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** A line 40 days old got 204. After 65 minutes a read with its token got 200 and nothing.

**Cause.** A block was spared for only an hour after its arrival.

**Fix.** It is spared for the whole retention. Refusing such rows was the other way, but late data is promised to be ordinary data.
Blocks that only their arrival keeps alive merge only with each other, or a trickle of new rows would keep old ones for ever.

**Tests.** lab/sim: TestRowsThatArriveExpiredAreRefusedOrKept. internal/compact: TestASteadyTrickleDoesNotKeepOldRowsForLong. TestNewArrivalIsSpared and TestHazard14ExpiryLeavesTheWatermark waited an hour or two
for the rows to go, and now wait for the retention. The first still checks both sides of that moment.

**Cost.** A backfill takes room for a whole retention. In a quiet store, a tenant with a shorter retention than its neighbours may keep rows about twice as long as that.

**Tried against the fix.** Late rows were sent just after an outage longer than the retention, and while the bucket's clock was behind. Both times they were gone about an hour later, because their arrival
was dated by the steady clock, which was then weeks behind. Arrival now goes by the latest of the steady clock and the time that the bucket's and the node's clocks agree on: TestLateRowsAreKeptFromTheirArrivalWhateverTheClockDid.
So rows that are flushed while all clocks are ahead together are kept longer by that much.

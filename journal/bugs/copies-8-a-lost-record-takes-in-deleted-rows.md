# copies-8: a lost record was made again of a segment from before a lift

Status: fixed

**Found by** `TestRestoresAndRepairsLoseOnlyWhatTheySay`, with the seed 8139.

**How it showed.** A copy of a live bucket had an early segment without its record. A running node remembered a lift, and later commits on that lane. After the repair, a deleted span showed.

**Cause.** A record of which nothing is left is made of all the segments that the catalog does not rule out. The repair ruled out the slots from before the lift, but their segments only if it had found some of those slots.

**Fix.** It always rules out both.

**Test.** `TestALostRecordIsNotMadeAgainOfASegmentFromBeforeALift`.

**Cost.** None.

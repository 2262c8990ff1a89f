# stress-4, stress-3: one flipped bit in a listing made a strong read stale, or damaged the store

Status: fixed

**Found by** a model that tested Pail under damaged links. 9c8b5b76 has both.

**How it showed.** The last key of one listing of a lane was changed on its way. If it could no longer be parsed, a strong read answered 200 with 5 of 6 acknowledged lines.
If it named a later slot, the next checkpoint counted records that never were, and nodes answered 500 until a repair, which for 4 billion slots did not end.

**Cause.** A survey took the last listed slot for the lane's end, and neither needed to find it taken nor looked at the next.

**Fix.** A lane ends at a slot that was read and found empty, just after one that was read and found taken. Every other user of a listing was gone through too. [The decision](../listings.md) lists them.

**Tests.** listings_test.go in internal/store/catalog and internal/repair, `TestSweeperDeletesNothingByADateThatOnlyAListingHas`, the simulation's seeds from 4,000,000 on, and the checker's fault `listings`.

**Cost.** Nothing while writers answer. While one is cut off and goes on writing, a tenth more gets, and 50 ms on a strong read's p99.

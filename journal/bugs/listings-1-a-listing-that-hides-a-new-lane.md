# listings-1: a listing can hide a lane that no checkpoint has yet

Status: limit

**Found by** a model that tested the fixes of listings. 9c8b5b76 has it too.

**How it shows.** A strong read gets 200 without the writes of a new lane, of which its node has heard from no peer. Nothing is lost, and it ends once a checkpoint has the lane. It takes one of two things:

- The listing of the registrations is whole but old. It then has the roll's known ETag, so the roll is not read.
- For 2 s neither the roll nor a checkpoint could be stored, and the listing lacks both of the lane's registrations.

**Fix.** A listing that was cut short did the second by itself. It also lacks the roll, which sorts last, so a survey now lists again if it does not find that. `TestAListingThatIsCutShortHidesNoLaneThatMissedTheRoll` failed without it. A sound store pays nothing.

A fence also believed a listing that lacked the slots beyond a deleted record, and then cut those off for good. It now reads the next slot first, for one more get: `TestNoListingGetsAFenceIntoTheSlotOfALostRecord`.

**What is left.** Neither listing can be told from a sound one. `TestBugAnOldListingHidesNoNewLane` and `TestBugAListingWithoutItsRegistrationsHidesNoLaneThatMissedTheRoll` show them.
To read the roll in every survey would close the first, for [a third request in each](../listings.md). The second is the gap of [BUC-14](buc-14-both-registrations-vanish.md), which only stopping the writes would close.

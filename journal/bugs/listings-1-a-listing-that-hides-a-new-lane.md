# listings-1: a listing can hide a lane that no checkpoint has yet

Status: limit

**Found by** a model that tested the fixes of listings. 9c8b5b76 has it too.

**How it shows.** A strong read gets 200 without the writes of a new lane, of which its node has heard from no peer. Nothing is lost, and it ends once a checkpoint has the lane. It takes one of two things:

- The listing of the registrations is whole but old. It then has the roll's known ETag, so the roll is not read.
- For 2 s neither the roll nor a checkpoint could be stored, and the listing lacks both of the lane's registrations.

**Fix.** A listing that was cut short did the second by itself. It also lacks the roll, which sorts last, so a survey now lists again if it does not find that. `TestAListingThatIsCutShortHidesNoLaneThatMissedTheRoll` failed without it. A sound store pays nothing.

A fence also believed a listing that lacked the slots beyond a deleted record, and then cut those off for good. It now reads the next slot first, for one more get: `TestNoListingGetsAFenceIntoTheSlotOfALostRecord`.

Every survey now reads the roll, beside its listing, which closes the first: `TestAnOldListingHidesNoNewLane`. That is one more get, at most every 150 ms, or $7 a month.
The test of what strong reads cost allows four requests for each survey, where it allowed three.

**What is left.** The second listing cannot be told from a sound one: `TestBugAListingWithoutItsRegistrationsHidesNoLaneThatMissedTheRoll`. It is the gap of [BUC-14](buc-14-both-registrations-vanish.md), which only stopping the writes would close.

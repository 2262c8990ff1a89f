# operator-11: repair gave up a sound block whose replies were damaged on their way

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** Over a link that flipped a bit in every 200 kB, repair dropped a block of 10,000 lines.

**Cause.** The check blamed the object for every error but a denial.

**Fix.** It blames an object only if it is absent, or if bytes that came soundly are wrong. Any other error ends the command. A rebuild also lists each folder twice, and takes all that either listing has.

**Test.** `TestRepairKeepsABlockWhoseRepliesAreAllDamagedOnTheirWay`, `TestRepairBlamesNoBlockOfAnySignalForALinkThatTurnsBad` and `TestRepairLeavesNothingOutOnOneWrongListing`.

**Cost.** A rebuild makes twice the listings.

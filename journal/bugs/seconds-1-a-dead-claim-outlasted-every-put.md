# seconds-1: on `file://`, a killed node's claim outlasted every put

Status: fixed

**Found by** a model that tested the second fixes of repair and limits. Writes with new series got 503 for as long as it watched.

**Cause.** The fix of [windows-5](windows-5-puts-fence-one-another.md) waits up to 16 s for a claim, and began to count at each call. A put of places gives up after 10 s. No release had this.

**Fix.** A process remembers when it first saw a claim.

**Test.** `TestCallsThatEachGiveUpSoonTakeADeadClaimAway` in internal/store/bucket, seen to fail without the fix.

**Cost.** None.

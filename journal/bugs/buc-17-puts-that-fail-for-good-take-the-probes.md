# BUC-17: puts that fail for good keep a sound one from noticing that the bucket is back

Status: fixed

**Found by** whom was not recorded.

**How it shows.** After an outage, the bucket goes on failing the puts of 32 keys, and the node begins no new put. A sound put from before the outage ended 2 s to 139 s after the store's return, in ten runs.
Beside 1 or 4 such puts it took up to 4 s. Nothing is lost by it but time, and a strict write is refused after 15 s.

**Cause.** While the store answers no put, a node retries one in each 0.8 s, so that a thousand nodes do not flood it. Whichever asks first gets that turn, and nothing tells a sound put from a doomed one.
One new put that is answered releases them all (TestOneNewPutThatIsAnsweredReleasesThoseThatWaitForAProbe), so a node that takes writes is not held up.

**Fix.** While over 4 puts take turns, every second turn goes to a knock: a put to a key of its own, whose condition cannot hold, so that it writes nothing. Its answer releases them all.
TestASoundPutNoticesTheStoresReturnBesideManyThatFailForGood failed without that.

**Cost.** No more requests while the store is down. An answered knock lets all retry for 2 s, so no other of its kind follows until a real put has been answered (TestAStoreThatAnswersOnlyKnocksGetsOne).

**Tried against the fix.** A knock wrote nothing in memory, in a directory or in the lab's S3 server, whether or not its key was there. Knocks that failed, hung, were denied or were taken added at most one round of retries to an outage of 2 minutes.
But if each was answered after 20 s, all 13 that were under way released the retries, and 200 puts sent 9,324 requests instead of 2,871. Only the first does now (TestKnocksThatAreAnsweredLateReleaseThePutsOnce, which failed without that).
With knocks that took a random time of up to 60 s, 200 puts sent at most 2,884 requests, and all ended within a second of the store's return.

**A store that answers the knock during the outage,** as one with a full disk may, still kept a sound put waiting. So did an outage that began after the knock had been answered.
Once one has been answered, knocks now write 12 bytes to `probes/knock`, and release the puts whenever one succeeds after one that failed.
That costs no more requests, but such a node writes that key every 1.6 s while over 4 of its puts fail and no other is answered. The sweeper deletes it.

**Tries that failed.** A retry out of turn after 5 s bounded the wait, but sent a store that is down more than TestAQuietNodeSendsLittleToAStoreThatIsDown allows.
Turns in order bounded it at 0.8 s for each failing put, which was 4 to 25 s in ten runs.

**Test.** internal/store/bucket: TestASoundPutNoticesTheReturnOfAStoreThatAnsweredKnocksAllAlong, which was marked, and TestASoundPutNoticesTheEndOfAnOutageThatBeganLongAfterOthersWereDoomed.

# WRI-20: SIGTERM loses buffered writes if the bucket takes no puts, or takes 10 s or more for each

Status: limit

**Found by** whom was not recorded.

**How it shows.** The node exits with 1 after 25 s, and says how many buffered writes may be lost. Strict writes are not affected. It used to happen from puts of 8 s on.

**Cause.** A node without a lane needed three puts, one after another: the registration, the segment and the record.

**Fix.** A draining node that still has no lane after a second uploads what it owes beside the registration of a new one (`Lanes.OpenAtOnce`). The record waits for both.
Of 150 random drains with puts of 8 to 10 s, 36 lost writes before and 2 after. Both of those had puts of 10 s and a link of 0.4 MB/s or less.

**Tests.** internal/ingest: TestANodeWithoutALaneDrainsInTheTimeOfTwoPuts, with puts of up to 11 s, failed without the fix. TestADrainingNodePutsNoRecordOnALaneThatIsNotRegistered guards the order.
TestADrainThatTwoPutsOutlastSaysWhatIsLost has what is left.

**Tried against the fix.** In 160 simulated drains of a node without a lane or peers, the puts to each folder or their replies were held for up to 40 s, and in most the node was killed midway.
A line without a timestamp was found whenever the drain had succeeded, and never twice. Fsck and repair found nothing, and the store came to rest.
lab/sim keeps ten of them (TestWhatANodeWithoutALaneDrainsIsFoundAndCountsOnce), which fail if the record does not wait for the registration.

**Cost.** One more lane and segment for such a drain. If that lane's registration never lands, its segment of at most 512 KiB is never swept.

**Why no fix is possible.** P101 and P102 conflict. The bucket is the only durable state, a buffered write is acknowledged before any put, and the node must exit within 25 s. The bucket may stop taking puts just after the acknowledgement, for longer than that.
Until the acknowledgement, that history looks just like one in which the bucket stays well.
A live peer gets a copy, but may be stopping too. A record that held its rows would save one more put and only move the limit.
From 7.5 s a put, the store acknowledges no strict write either.

**A try that failed.** The rescue put the registration, the segment and the record all at once. Puts of 13 s then lost nothing, though those that never end still did.
But a record could land without its segment or its registration. Five of the ten drains of TestWhatANodeWithoutALaneDrainsIsFoundAndCountsOnce left a damaged store, and in some reads failed with 500. So it was undone.

**What is left** is the window that buffered mode may lose, and [its own text](../../docs/tokens.md) says so.

**Test of what is left.** `TestBugBufferedWritesAreDrainedThoughTwoPutsOutlastTheDrain` is marked, with puts of 13 s.

# flaps-1: a bucket that is up for only a few seconds at a time stops all rules

Status: fixed

**Found by** a model that tried the fix of [waits-6](waits-6-a-quick-flap-silences-a-slow-group.md) on real processes.

**How it showed.** The bucket answered 503 for 40 s and worked for 4 s, again and again. After a few rounds a group committed nothing more, though a sender's writes were acknowledged within a minute.
872a33df stops in the same way. But it pages for a cause in those first rounds, which this build may spend waiting for senders.

**Cause.** A group must read the rules again before it catches up. It asked for that, and then slept for 4 s, through all the time in which the bucket worked.

**Fix.** It wakes when the rules have been read. A group that still cannot commit for 5 minutes [fires the built-in alert](../saying-when-blind.md).

**Test.** `TestAStoreThatIsUpForSecondsAtATimeStopsNoRule`.

**Cost.** None.

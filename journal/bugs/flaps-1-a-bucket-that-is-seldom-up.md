# flaps-1: a bucket that is up for only a few seconds at a time stops all rules

Status: open

**Found by** a model that tried the fix of [waits-6](waits-6-a-quick-flap-silences-a-slow-group.md) on real processes.

**How it showed.** The bucket answered 503 for 40 s and worked for 4 s, again and again. After a few rounds a group committed nothing more, though a sender's writes were acknowledged within a minute.
872a33df stops in the same way. But it pages for a cause in those first rounds, which this build may spend waiting for senders.

**Cause.** The group's strong read timed out each time. Probably its retries, and those of the bucket's client, missed every 4 s. That was not traced.

**Fix.** None was tried. `pail_rules_overdue_seconds` shows it.

**Test.** `TestBugAStoreThatIsUpForSecondsAtATimeStopsNoRule`.

**Cost.** None.

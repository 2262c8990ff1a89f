# TAI-15: `Follow` stayed for ever, in silence, on a node that had lost both the bucket and its peers

Status: fixed

**Found by** a tester of the fixes, on real processes.

**How it showed.** `pail logs --follow` knew two nodes, and its own was cut off. The other acknowledged 150 lines in 160 s. None was printed, and there was no error. That breaks P55.

**Cause.** A tail waits out errors and keeps its socket alive. So its client could not tell a node that cannot read from a service that logs nothing.

**Fix.** Once its polls have failed for 10 s, a tail with cursors says so in a message, and stays open. `Follow` then goes on from its cursor at the next node, and [tries for as long as it takes](tai-14-follow-gave-up-in-an-outage.md).
A tail says nothing while it waits for its turn or has a smaller step to try, since a new request would begin those again.

**Tests.** In `internal/api/loki`, `TestFollowLeavesANodeThatCannotRead` failed without the fix. `TestFollowWaitsWhileNoNodeCanRead` and `TestATailStaysOpenWhileItsNodeCannotRead` hold the other side.
The tester's script passed afterwards, also with an outage of the whole store.

**Cost.** The protocol has a new field, `unavailable`. An older client ignores it and stays, as any client does at an older node.
In an outage of over 10 s every `Follow` reconnects, and afterwards waits for its turn as a resumed tail does.

**Not chosen.** Closing the tail. An older `Follow` gives up after `RetryFor`, so an outage that it used to wait out would have ended it.

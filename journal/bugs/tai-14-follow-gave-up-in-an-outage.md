# TAI-14: `pail logs --follow` ended, and lost its place, if it reached no node for 5 s

Status: fixed

**Found by** a tester of the clients, on real processes.

**How it showed.** Its only node was down for 8 s. It ended with an error after 3 of 13 lines, where client.md says that it may be away for as long as the lines are kept.

**Cause.** `Follow` reconnected as any request retries: for `RetryFor`, which is 5 s in the terminal and a minute by default. Its caller cannot get at the cursor.

**Fix.** Once it has a cursor, it goes on through every error that is worth a retry, until its context ends.

**Test.** client `TestFollowThatHasACursorOutlastsAnyOutage`, seen to fail without the fix. The tester's script passed afterwards.

**Cost.** A `Follow` whose cluster is gone for good waits until it is stopped. It tells `Config.Warn` each time that it has tried for `RetryFor`.

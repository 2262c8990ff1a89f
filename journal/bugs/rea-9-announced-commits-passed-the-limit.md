# REA-9: announced commits grew a tail past its limit

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** A tail with a limit of 10,000 bytes took 123,891.

**Cause.** Each commit asked for room before it waited for the replica's lock, so up to 128 passed together. Their rows were in no account meanwhile.

**Fix.** `replica.add` asks under its lock, for every caller. Announced rows are charged while they wait. While they hold an eighth of the tails' memory, further commits become gaps.

**Tests.** `TestAnnouncedCommitsKeepToTheRoomOfTheTails` (internal/shard).

**Cost.** A commit that finds the tail full is fetched again later.

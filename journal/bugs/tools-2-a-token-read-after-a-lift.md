# tools-2: after a lift, a read with a token missed its write

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A node that had been paused through a lift answered an `any` read with 200, and without the token's line.

**Cause.** It masked the line by its old checkpoint.

**Fix.** A read with a token, of a tenant that has a deletion, needs a checkpoint that was read in the last 10 s.

**Test.** `TestAReadWithATokenMissesNoWriteThatFollowsALift`.

**Cost.** Such a read gets 503 while the bucket is down.

# record-2: a node honours a revoked secret on waking from a pause

Status: fixed

**Found by** a model that tested a cluster under load and faults.

**How it showed.** A node was paused just after an outage of the bucket, and a secret was revoked. On waking, the node took twenty writes with it.

**Cause.** A node does not wait for the policy while the bucket is failing, and it remembered that for any length of time.

**Fix.** A failure counts for 10 s, which is less than a command waits.

**Test.** internal/access: `TestAFailureFromBeforeAPauseDoesNotExcuseARevokedSecret`.

**Cost.** After a failed read a node rests for 7 s and not 10.

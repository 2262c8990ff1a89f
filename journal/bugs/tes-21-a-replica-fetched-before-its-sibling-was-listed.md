# TES-21: a replica fetched commits before its sibling was listed

Status: fixed

**Found by** running each quick test hundreds of times on a busy machine. `TestACommitIsReadOnceForAllReplicas` counted 604 reads for 600 commits in its 127th run.

**Cause.** A node started each new replica before it made the next. What the first fetched meanwhile was fetched again for the second.

**Fix.** All new replicas are listed before any of them runs.

**Test.** That test, unchanged.

**Cost.** None.

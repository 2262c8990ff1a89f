# BUC-23: after a restore to before the first credential, running nodes refused everything, and new ones served without credentials

Status: limit

**Found by** a tester of the operator's tools, who read the code, and a second who showed it on real processes.

**How it showed.** From five minutes after the restore, running nodes gave 503 and told the operator to run fsck and repair. Those found no damage.

**Cause.** The restore took away both the policy and the mark that there had been one. Only the running nodes remembered.

**Fix.** A node that asks for credentials and finds no policy puts the mark back. New nodes then do not start, fsck names the loss, and a repair or `pail access add` ends it, as for any lost policy.

**Test.** access `TestARunningNodeKeepsAStoreShutThatWasPutBackToBeforeItsFirstCredential`, seen to fail without the fix.

**Cost.** A bucket that is emptied under such a node stays shut too. Stop the nodes first.

**What is left.** If no node runs meanwhile, nothing remembers, and the store is open on loopback or with `--insecure`. After a whole restore the bucket is exactly that of a store which never had a credential. `TestBugAStoreThatLosesItsPolicyAndItsMarkWhileNoNodeRunsStaysShut` shows it.

**Why no fix is possible.** In one history a store is backed up, its nodes stop, and one starts again. In the other a credential is added, or revoked, after the backup, the nodes stop, the backup is restored, and one starts again.
The bucket is the only durable state, and has the same bytes in both. The first node must go by the backup's policy, and the second would have to refuse it.
One more object would only help if that one were left out of the restore.

**With `pail restore`** the case does not arise. The new store takes the policy of the newest backup, and without `--keep-credentials` none of its credentials. internal/backup: `TestARestoreBringsBackNoRevokedCredential`.

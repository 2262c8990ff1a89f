# BUC-8: a policy from before authentication opened the store when it was put back

Status: fixed

**Found by** whom was not recorded.

**How it showed.** A tenant's limit was set, `access` was copied, and a credential was added. When the copy was put back, running and new nodes served strangers. docs/security.md says that only `pail access off`, or deleting both objects, opens the store.
A node that listens beyond loopback without `--insecure` refused all requests instead.

**Cause.** `guarded` showed only that `access` must exist, and any `access` that could be read was believed.

**Fix.** `guarded` holds the last version that had authentication on. A policy that has it off, and no later version, counts as deleted. Changes and repairs go on from that version, and a node that starts brings the mark up to date.

**Tests.** internal/access: TestAPolicyFromBeforeAuthenticationOpensNothingWhenItIsPutBack, which failed without the fix, and TestANodeBringsTheMarkOfAnEarlierBuildUpToDate.

Real commands and nodes also turned authentication off and on, and recovered from a deleted policy, an old one and a corrupt mark, in stores whose first policy 6aee70d, c82c954 or this build wrote.

**Cost.** `guarded` has a new format, which earlier builds do not look into. A node reads it every 10 s while authentication is off.

**An old copy that had authentication on** brought back the credentials that were revoked since. It was taken as it was, since that is how a lost policy is restored.
Now the policy and a new object, `revoked`, both list each revoked credential, by 8 bytes of its hash, with the version that revoked it. Whoever reads an older version leaves those out, and the rest of the copy holds.
A running node also remembers the list, and stores it again if a restore has taken `revoked` back too.

The tests are in internal/access/revoked_test.go. `TestAnOldCopyOfThePolicyBringsBackNoRevokedSecret` was marked, and passes unchanged.
It costs each node one more get for each change of the policy, and about 40 bytes for each credential that was ever revoked.
What the commands of 872a33df revoke is not listed. A first form kept the list in `guarded`, which that build would have taken for damage.
If both objects are put back while no node runs, nothing remembers: that is [BUC-23](buc-23-a-restore-took-the-credentials-unseen.md).
A change to the restored copy once revived them: [doors-5](doors-5-a-change-to-a-restored-policy.md).

# BUC-8: a policy from before authentication opened the store when it was put back

Status: partly fixed

**Found by** whom was not recorded.

**How it showed.** A tenant's limit was set, `access` was copied, and a credential was added. When the copy was put back, running and new nodes served strangers. docs/security.md says that only `pail access off`, or deleting both objects, opens the store.
A node that listens beyond loopback without `--insecure` refused all requests instead.

**Cause.** `guarded` showed only that `access` must exist, and any `access` that could be read was believed.

**Fix.** `guarded` holds the last version that had authentication on. A policy that has it off, and no later version, counts as deleted. Changes and repairs go on from that version, and a node that starts brings the mark up to date.

**Tests.** internal/access: TestAPolicyFromBeforeAuthenticationOpensNothingWhenItIsPutBack, which failed without the fix, and TestANodeBringsTheMarkOfAnEarlierBuildUpToDate.

Real commands and nodes also turned authentication off and on, and recovered from a deleted policy, an old one and a corrupt mark, in stores whose first policy 6aee70d, c82c954 or this build wrote.

**Cost.** `guarded` has a new format, which earlier builds do not look into. A node reads it every 10 s while authentication is off.

**What is left.** An old copy that has authentication on is taken as it is, since that is how a lost policy is restored. It brings back credentials that were revoked since. `TestBugAnOldCopyOfThePolicyBringsBackNoRevokedSecret` shows it.

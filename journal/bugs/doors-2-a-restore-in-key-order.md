# doors-2: a slow restore under running nodes brought revoked credentials back

Status: fixed

**Found by** a model that tested the fix of BUC-8.

**How it showed.** `access` was put back, and the list of revocations over 10 s later. A node that started afterwards honoured a revoked secret.

**Cause.** A running node stored its list again only in the moment that it found the old policy.

**Fix.** It looks at the stored list with each read of the policy, for as long as that is older than the last revocation.

**Test.** internal/access: `TestARunningNodeKeepsASecretRevokedThroughASlowRestore`.

**Cost.** One more get every 10 s until the policy is next changed. What starts within those 10 s is in [doors-5](doors-5-a-change-to-a-restored-policy.md).

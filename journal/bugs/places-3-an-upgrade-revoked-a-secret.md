# places-3: the upgrade from e9a7d868 revoked a secret that had been removed and added again

Status: fixed

**Found by** a model that tested the fix of [doors-5](doors-5-a-change-to-a-restored-policy.md), which caused it. No release was affected.

**How it showed.** That secret got 401 after the upgrade.

**Cause.** e9a7d868 stored a policy's revocations in a field that was no longer read, so the policy passed for an old copy.

**Fix.** The field is read again.

**Test.** internal/access: `TestASecretHoldsThatWasAddedAgainWhenRevocationsHadAFieldOfTheirOwn`.

**Cost.** None.

# doors-5: a change to a restored policy revived revoked credentials

Status: fixed

**Found by** a model that tested the fix of doors-2.

**How it showed.** An old `access` was put back, and then changed in any way: by the command of 872a33df, or within 10 s of a restore that took `revoked` back too. Running nodes then honoured the secrets that were revoked since the copy.

**Cause.** The change gave the policy a version that was not before the revocation's, so its credentials counted as added again.

**Fix.** Versions are no longer compared. A revoked credential holds only in a policy that itself lists its last revocation, since only such a one stems from after it.
The commands of 872a33df would drop a field with that list, and a secret that they really add again would get 401. So each revocation is stored as a tenant without limits, which they keep.
A node also reads `revoked` at its first two polls, in case it started just after a restore and another node has stored that again since.

**Test.** internal/access: `TestAChangeJustAfterARestoreRevivesNoSecretOnARunningNode`, which was marked, `TestTheLastReleasesCommandRevivesOnlySecretsThatItAddsAgain` and `TestANodeThatStartsJustAfterAWholeRestoreLearnsWhatWasRevoked`.

**Cost.** `pail access` of 872a33df shows an empty row of limits for each revocation. Each start of a node takes two more gets.
Within 10 s of a whole restore, `pail access add --stdin` of a secret that was revoked fails, and says to run it again. A node that starts in those 10 s honours that secret for up to 20 s.

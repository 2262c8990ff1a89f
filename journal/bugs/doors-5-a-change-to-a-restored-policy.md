# doors-5: a change to a restored policy can revive revoked credentials

Status: open

**Found by** a model that tested the fix of doors-2.

**How it shows.** An old `access` is put back, and then changed in any way: by the command of 872a33df, or within 10 s of a restore that took `revoked` back too. Running nodes then honour the secrets that were revoked since the copy.

**Cause.** The change gives the policy a version that is not before the revocation's, so its credentials count as added again.

**Fix.** None was tried. Each credential would need the version that added it. 872a33df drops such a field, so a secret that was really added again could then get 401 during an upgrade.

**Test.** internal/access: `TestBugAChangeJustAfterARestoreRevivesNoSecretOnARunningNode`.

**Meanwhile.** List the credentials after a restore, and remove those again.

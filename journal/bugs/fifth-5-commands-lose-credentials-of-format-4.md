# fifth-5, fifth-6: commands lost credentials that the migration had yet to rewrite

Status: fixed

**Found by** a model that tested format 5.

**How it showed.** Credentials with `manage` or `monitor` were gone for good, and so were secrets that had been revoked and added again. It took either of these:

- fifth-5: a store of format 4 was backed up, and restored with `--keep-credentials`.
- fifth-6: a node was killed just after it had raised the identity, and `pail access` changed the policy before the next node had finished the upgrade.

**Cause.** Only the migration now reads the policy of format 4. Commands see an old store through a view that does the same, and may not write to it. But the backup opened the bucket without that view.
And the others took a store for upgraded as soon as its identity had risen, which is the migration's first put.

**Fix.** The backup opens a store as the other commands do. A store counts as upgraded once its checkpoint says so, which is the migration's last step.

**Test.** cmd/pail `TestABackupFromBeforeAnUpgradeKeepsAllCredentials` and `TestACommandDuringAnUpgradeThatWasKilledLosesNoCredential`.

**Cost.** None.

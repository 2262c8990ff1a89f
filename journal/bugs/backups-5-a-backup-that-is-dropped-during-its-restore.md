# backups-5: a backup that was dropped meanwhile was called damaged

Status: fixed

**Found by** a model that tested backups.

**How it showed.** A restore beside a loop of `pail backup --keep-last 1` said that its backup was damaged, and advised `--salvage`. A backup that had been overtaken also reported the manifests that its rival had dropped as damaged.

**Cause.** A missing object was taken for damage, without a look at whether its backup was still kept.

**Fix.** A restore that misses an object, and every salvage of a backup, looks at the newest manifest again, and says that the backup has been dropped. An attempt that is overtaken forgets its notes.

**Test.** internal/backup: `TestABackupThatIsDroppedWhileItIsRestoredIsNotCalledDamaged` and `TestABackupThatWasOvertakenCallsNoDroppedManifestDamaged`.

**Cost.** None. A restore still holds no backup back, so keep more than its length.

# W49: if the checkpoint is damaged, fsck checks nothing else

Status: open

**Found by** reading the manual, which admitted it.

**How it shows.** The checkpoint and the blocks are damaged, and fsck names only the checkpoint. It says that it can check nothing else, and exits with 1.

**Cause.** The checkpoint says which objects the store needs, and has their checksums.

**Fix.** None was tried. `pail repair` without `--apply` looks at the other objects.

**Test.** `TestBugFsckNamesADamagedBlockBesideADamagedCheckpoint` in cmd/pail.

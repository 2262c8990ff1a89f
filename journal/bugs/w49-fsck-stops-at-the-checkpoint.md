# W49: if the checkpoint is damaged, fsck checks nothing else

Status: fixed

**Found by** reading the manual, which admitted it.

**How it shows.** The checkpoint and the blocks are damaged, and fsck names only the checkpoint. It says that it can check nothing else, and exits with 1.

**Cause.** The checkpoint says which objects the store needs, and has their checksums.

**Fix.** Without a catalog, fsck holds every stored object against its own checksums. It cannot know which are missing, and says that `pail repair` lists those.

**Test.** `TestFsckNamesADamagedBlockBesideADamagedCheckpoint` in cmd/pail, which was marked.

**Cost.** Such a check now reads the whole store, and may name a corrupt object that is garbage.

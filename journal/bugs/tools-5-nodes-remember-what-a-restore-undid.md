# tools-5: after a restore and a repair, what nodes remembered stopped all reads

Status: fixed

**Found by** a model that tested the operator's tools, and the random check of restores.

**How it showed.** The first write after the repair landed behind a gap. In the random check, new nodes also waited for commits that were gone, and a woken node for a version of the deletions.

**Cause.** The witness lacked the last two seconds of commits, and nodes kept their memory across the rebuild.

**Fix.** A node adds the commits that only it remembers to the witness. When it takes a rebuilt checkpoint, it ends the lanes that are ahead of it and registers the others again, since a snapshot may have only one of their two registrations. It takes no proof or word of a commit from before the rebuild, and stops if it remembers later deletions.

**Test.** `TestRestoresAndRepairsLoseOnlyWhatTheySay`, `TestARebuildCountsTheCommitsThatOnlyANodeRemembers` and `TestANodeThatRemembersDeletionsWhichARebuildLacksStops`. The first runs more seeds with `-restores N`. It passed on 1,200. The check lets no deletion be on its way during a restore: see [BUC-4](buc-4-repair-after-a-restore.md).

**Cost.** A few requests for each lane after a restore, and new lanes after a rebuild.

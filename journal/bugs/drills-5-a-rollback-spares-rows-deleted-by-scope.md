# drills-5: after a rollback, rows that were deleted by scope were never purged, and were reported as gone

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A series was deleted by `otel_scope_name`, and 872a33df ran before the purge. After a second upgrade the deletion counted as gone, and the sample showed once it was lifted.

**Cause.** The fix of [reports-9](reports-9-a-deletion-refuses-the-scope.md) stores a selector that 872a33df reads in another way. Its purge finds nothing, and notes the block as purged.

**Fix.** That note is not trusted for such a deletion. Scans hide its rows in all blocks. `--list`, `--wait` and `--lift` search the blocks, and clear the note of each that has any, so that it is purged again.

**Test.** `TestADeletionByScopeIsPurgedThoughAnEarlierReleaseHasSparedItsBlock`.

**Cost.** While a deletion by scope stands, scans of its times go on testing their series against it, and a node that is asked searches the blocks that it may cover, [once](links-4-each-survey-read-all-blocks.md).

**Limit.** 872a33df itself shows those rows, and would lift the deletion. After a rollback, the bytes stay until one of those commands is run. Until then `pail fsck` and `pail files --json` go by the note, and do not count such a block as unpurged. They read no rows for that, and to doubt the note would have them name every block of such a deletion for as long as it stands.

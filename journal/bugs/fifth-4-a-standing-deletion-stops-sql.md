# fifth-4: while a trace's deletion stood, the SQL views failed most of the time

Status: fixed

**Found by** a model that tested format 5.

**How it showed.** One trace was deleted and purged, and other spans kept coming. With `--compact-interval 2s`, 42 of 60 lists of `pail files --json` then had an `unpurged` file, on which the view of spans fails. None of those files had a deleted row.

**Cause.** The views had just been made to refuse such files. The deletion of a trace or a tenant has no end, so it concerns every new block until a purge has searched it.

**Fix.** `pail files` asks such a block's index whether it has the deletion's rows. A block that cannot be read stays marked.

**Test.** lab/sim `TestADeletionWithoutAnEndMarksOnlyTheFilesThatHaveItsRows`.

**Cost.** A few gets for each block that has yet to be purged of such a deletion.

A deletion of samples or lines still marks every block of its times until that is purged. So one whose `--end` is still to come has the same effect until then.

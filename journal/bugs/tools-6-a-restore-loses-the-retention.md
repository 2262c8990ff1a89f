# tools-6, restore-3: a restore under a node that took writes set every retention to 100 years

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** One write after the restore was enough.

**Cause.** It landed behind a gap, so the witness seemed to be an old one.

**Fix.** The witness's retention is kept if it is ahead of the stored checkpoint and of both marks, and no block was made by a later checkpoint. To trust the marks alone failed: a backup that is copied over a store brings its own, and its short retention then removed newer rows (restore-3).

**Test.** `TestAWriteAfterARestoreDoesNotCostTheRetention` and `TestABackupThatIsCopiedOverAStoreDoesNotShortenItsRetention`.

**Cost.** A block whose proposal cannot be read still makes the retention 100 years, and the plan says so.

# K32: deleted content stays in a deletion's selector, and in what rules made of it

Status: partly fixed

**Found by** a reading of the journal and the manual.

**How it showed.** A password that a line filter names is in the checkpoint after `--wait`.

**Cause.** A deletion stands, so that it covers retries, and needs its selector for that.

**Fix.** The parts of uploads are now waited for: see [operator-16](operator-16-drafts-keep-deleted-rows.md).

**Test.** `TestBugADeletedPasswordIsInNoObject` is marked.

**Cost.** None.

**What is left.** The selector stays until the lift. Recorded series and alerts' state must be deleted by themselves.

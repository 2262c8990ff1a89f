# K2: a node that sleeps through a rollback and 32 terms takes the checkpoint on trust

Status: limit

**Found by** a reading of the journal and the manual.

**How it showed.** The woken node follows the other history without objecting. No loss has been shown.

**Cause.** A checkpoint knows only its last 32 terms.

**Fix.** A node whose term the checkpoint has forgotten holds that against its memory, as after a rebuild. If the store lacks a commit or a deletion that it remembers, it exits and says why.

**Test.** `TestANodeThatSleptThroughManyTermsStopsOnlyIfItsCommitsWereUndone`. `TestBugANodeThatSleptThroughManyTermsNoticesARollback` is marked.

**Cost.** Such a node reads a slot of each lane that it knows to be ahead of the checkpoint.

**Attempt.** That fix does not pass the marked test, whose rollback undoes no commit and no deletion. Only the terms could show that one. To keep them all needs a new format, and to refuse every forgotten term would stop any node that was merely paused through 16 deletions. Neither was built.

**With `pail restore`** the case does not arise, since the new store has another id. After a rollback by hand that no node notices, a live tail's cursor has the same blind spot: see [TAI-9](tai-9-a-cursor-from-before-a-restore.md).

# W4: a deletion of log lines cannot be lifted until their neighbours expire

Status: open

**Found by** a reading of the journal and the manual.

**How it shows.** `pail delete --lift` gets 400 while any block may have lines of the deletion's time, and matching rows go on being dropped.

**Cause.** Lines count once by the id of their group. A purged group keeps its id, so only the standing deletion makes it count like a retry that is whole.

**Fix.** None was tried. A purged group would need to record which lines it has lost, which is a new format of blocks. Give such a deletion an end, as is the default, and it takes no later line.

**Test.** `TestBugADeletionOfLinesIsLiftedBesideOtherLines` is marked.

**Cost.** None.

# W4: a deletion of log lines cannot be lifted until their neighbours expire

Status: open

**Found by** a reading of the journal and the manual.

**How it shows.** `pail delete --lift` gets 400 while any block may have lines of the deletion's time, and matching rows go on being dropped.

**Cause.** Lines count once by the id of their group. A purged group keeps its id, so only the standing deletion makes it count like a retry that is whole.

**Attempt.** Scans and merges now take [the copy with the most rows](logs-10-copies-that-differ.md), so the refusal was simply taken out. The marked test passed, and so did 12 random histories of deletions, lifts and retries, on every route that reads.
But a node of 872a33df may still serve the store, and takes whichever copy it meets first. After a lift and a retry, a real one gave now 192 lines and now 182, in 18 of 40 strong reads. So the refusal stays until a format shuts that release out.

Give such a deletion an end, as is the default, and it takes no later line.

**Test.** `TestBugADeletionOfLinesIsLiftedBesideOtherLines` is marked.

**Cost.** None.

# BUC-2: with versioning on, delete markers kept every node from starting

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** One lane had three days of swept records. `catalog.Open` had not returned after 10 minutes, nor had the survey of a running node.

**Cause.** `sampleSlots` listed `commits/` from its start. The driver followed the empty pages inside one attempt, which ended after 30 s, and the next attempt began again.

**Fix.** An empty page is returned with a place to resume from, so each request is a call of its own and no listing has to start again.
`sampleSlots` skips from an empty page to the checkpoint's position in the next lane, and passes 16 such pages at most. The sweeper's cursors keep their place among the markers from one pass to the next.

**Test.** `TestDeleteMarkersDoNotStopAVersionedStore` in internal/store/bucket, now with a year of markers too. Nothing ran on S3 itself.

**Cost.** Where there are many markers, a node's sample of the slots sees less. The witness is checked as before. `pail fsck` and `pail repair` still pass every marker, and each survey passes those
in `lanes/`, so docs/operating.md says how to expire them.
A node that makes a new store in an emptied bucket passes every marker in `commits/` first, to be sure that it is empty. In the test's model that took 52 s for three days of one lane's markers, and 8.6 minutes for 30.

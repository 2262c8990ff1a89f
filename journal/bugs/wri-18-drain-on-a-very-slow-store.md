# WRI-18: SIGTERM loses buffered writes if the bucket answers, but very slowly

Status: open

**How it showed.** Of 250 random drains after a burst of buffered writes, 22 ran out of time. Each had puts of 5 s, or a link of 0.4 MB/s to the bucket. The node says how many writes it left, and exits with 1.
Strict writes are not affected.

**Cause.** A node answers from memory for up to four segments, which is 4 MiB until it has measured its link. It cannot know that the store is about to be slower, and it has 25 s to stop.

**Test.** internal/ingest: TestBugBufferedWritesAreDrainedOverAVeryNarrowLinkToASlowStore.

**Tried.** Committing acknowledged writes first, and not uploading them again when a peer refuses them (see WRI-1), brought 38 such drains down to 22.
A smaller bound was not tried: it would only move the edge, and would make more buffered writes wait on a healthy store.

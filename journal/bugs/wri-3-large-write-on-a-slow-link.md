# WRI-3: one large write on a slow link was never committed, and shut every tenant out

Status: partly fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** A buffered push of 28 MB got 204 on a link of 3.45 MB/s. For minutes afterwards another tenant's one-line writes got 429.

**Cause.** A batch was late after 300 ms whatever its size, so up to four copies shared each link, and each was cancelled after 15 s. A buffered write was queued again
for ever, and any write older than 6 s had everybody refused.

**Fix.** A write of more than two segments is large. It travels by itself, and a flusher uploads one at a time while small writes pass it. It is not late before its bytes
would have gone at 2 MB/s. Its age refuses only its own tenant. It is never acknowledged from memory, so it is given up after 15 s like a strict write, and nothing is queued for ever.

**Tests.** internal/ingest/links_test.go.

**Cost.** A large buffered write is answered only once it is committed. An ingester that has not measured its link takes 2 MiB for large. A large write whose flusher
is alive and cannot reach the store goes to another only after a second for each 2 MB. A write that the link cannot carry in 15 s gets 503 each time, with advice to send smaller batches.

**What the first fix broke.** A cue took either one large write or the small ones before it. Most ingesters never flush, so they never measure their link, and 2 MiB is large to them.
Eight writes of 2.5 MB a second between small ones, on links of 500 MB/s, then got 69 of 240 of each kind refused, where none had been before. Now a cue takes the small writes and, beside them,
as many large ones as it asks bytes for, and one at least. A turn likewise starts a segment of small writes and a large write together.
`TestASenderPassesOnWritesOfSomeMegabytesAsFastAsTheyCome` fails without that.

**What is left.** A write that its link cannot carry in 15 s gets 503 at every try. `TestBugAWriteThatItsLinkCarriesInTwentySecondsIsStoredAtSomeTry` shows it.

**Attempt.** A large write outlived its request, for as long as its bytes take at 250 kB/s, and a retry with the same chunks waited for it or got its commit. The marked test passed, and so did the others of links.
But a log write's chunks hold the time of its arrival, so its retry never has the same ones. With such retries, none was acknowledged in 3 minutes, though each upload now ran to its end. The tenant's own small writes fared worse: 120 of 180 were refused, against 92.
A retry could be known by its body instead. But a node would then acknowledge a write from its memory of another, which is wrong if that one's rows have been deleted or undone meanwhile. That was not built, and the attempt was undone.

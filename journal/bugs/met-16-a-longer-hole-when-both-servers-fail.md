# MET-16: when both servers of a pair fail a scrape, the hole is a whole interval

Status: limit

**Found by** a model that tested the fix of [senders-1](senders-1-a-series-beside-its-successor.md), which caused it.

**How it showed.** With random failures, 23 of 1,044 steps had no value, against 17 at 872a33df. There the hole lasted only while both servers' last scrapes had failed.

**Cause.** If both servers mark a series stale, it is absent for as long as it is at the server in use.

**Why the series' own points cannot tell.** Server b marks a series at 0 s and has it again at 15 s. Server a marks it at 7 s and has it again at 22 s.

1. Each server lost one scrape to a fault of its own. P116 wants the series from 15 s on, since b has scraped it.
2. Both servers are healthy, and for 15 s the target had another value of one label. Its other series is then at a until 22 s. If this one shows from 15 s on, `count` is 2 and joins fail, also against P116.

The series' points are the same. The target's `up` differs, unless a sender drops it. To read that beside each series was weighed, and not built. Each selector of a pair would need a second one, over all its targets. And nothing says which `up` is a series' own, since relabelling may change `job` and `instance`, so that would be a new guess.
The shorter hole was given up, since there is a hole in the first history either way.

**Attempt.** The first sample after a server's own marker was always shown. The marked test passed, but 33 of 100 healthy pairs whose series come and go no longer answered as one of their servers.

**Why its cause is not undone.** That was tried: a series again ended at the last server's marker, and came back with the first sample of either. The marked test passed.
But 47 of 100 healthy pairs whose series come and go no longer answered as one of their servers, and a series again stood beside its successor.
The old bug is worse. It takes no fault, only a label that changes, and it fails every graph of a join over that time. This one takes a failed scrape at both servers, and its hole is the one that a single Prometheus shows.

**Test.** `TestBugAPairHasNoHoleOnceEitherServerHasScrapedAgain`.

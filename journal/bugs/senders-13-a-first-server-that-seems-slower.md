# senders-13: a pair's new series can lack the first server's newest scrape

Status: limit

**Found by** the benchmark's check of answers, in 2 of 72,835 under kills and splits.

**How it shows.** A series is new. The first server has only its scrapes 1 and 3, and the second has 1 and 2. A read with the token of scrape 3 shows the second server's scrape 2, until that server's third arrives or the first has two in a row.
The write is stored, and a read that names the replica label shows it.

**Cause.** The first server seems to scrape half as often as the second, and [a server that scrapes much more often is used alone](k14-a-pair-at-a-failover.md).

**Why it is a limit.** In one history both scrape every 15 s, and the first has lost a scrape. In the other the first scrapes every 30 s. The four samples are the same.
The first history wants scrape 3 shown. In the second, the quicker server's next scrape takes it out again, so a rule would have read a sample that no later query shows. To show it all the same is possible, at that price, and was not tried.

**Test.** `TestBugAPairShowsTheNewestScrapeOfAFirstServerThatHasMissedOne` is marked. The benchmark allows for the case in `mayLookSlower`.

**Cost.** None.

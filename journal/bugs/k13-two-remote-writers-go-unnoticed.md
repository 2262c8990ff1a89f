# K13: two remote writers of one series go unnoticed

Status: open

**Found by** a reading of the journal and the manual.

**How it showed.** Two servers without a replica label scrape half an interval apart. `count_over_time` counts both, with no warning.

**Cause.** Remote write does not name its sender. One server that scrapes twice as often sends the same samples, and all of those must count.

**Fix.** The samples allow none. Give each server a replica label.

**Test.** `TestBugTwoRemoteWritersThatAreEvenlySpacedAreNoticed`.

**Cost.** None.

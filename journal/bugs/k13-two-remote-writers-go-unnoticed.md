# K13: two remote writers of one series go unnoticed

Status: limit

**Found by** a reading of the journal and the manual.

**How it showed.** Two servers without a replica label scrape half an interval apart. `count_over_time` counts both, with no warning.

**Cause.** Remote write does not name its sender. One server that scrapes twice as often sends the same samples, and all of those must count.

**Why no fix is possible.** One history has two servers that scrape every 30 s, 15 s apart: it needs half the count, or a warning. The other has one server that scrapes every 15 s: it needs the whole count, and no warning.
The requests' bodies are the same, and behind a proxy so are their addresses. Give each server a replica label.

**Test.** `TestBugTwoRemoteWritersThatAreEvenlySpacedAreNoticed`.

**Cost.** None.

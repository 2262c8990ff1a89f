# W15: of two values for one series and time, one is acknowledged and never shown

Status: open

**Found by** reading the manual, which admitted it.

**How it shows.** 9 and then 4 are written for one millisecond. Both are acknowledged, and a read with the second token shows 9, with a warning (core-11).

**Cause.** A series has one sample for each time, and a fixed order chooses it.

**Why no fix is possible.** A query with both tokens must see both writes (P2), and PromQL has one value for a series and time (P47). So one write would have to be refused.
But ingester x, which takes the 4, sees the same whether or not ingester y is committing the 9 on its own lane just then. To know, it would have to agree with every other writer of that series before each acknowledgement, and any writer may commit to any shard without that.

**Test.** `TestBugASecondValueForOneTimeIsShownOrRefused` in cmd/pail.

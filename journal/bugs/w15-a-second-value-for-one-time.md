# W15: of two values for one series and time, one is acknowledged and never shown

Status: open

**Found by** reading the manual, which admitted it.

**How it shows.** 9 and then 4 are written for one millisecond. Both are acknowledged, and a read with the second token shows 9, with a warning (core-11).

**Cause.** A series has one sample for each time, and a fixed order chooses it.

**Fix.** None was built. PromQL cannot show both. To refuse the second, an ingester would have to read the series before every acknowledgement, and two that took the writes at once would still both accept.

**Test.** `TestBugASecondValueForOneTimeIsShownOrRefused` in cmd/pail.

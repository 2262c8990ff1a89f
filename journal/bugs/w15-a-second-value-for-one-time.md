# W15: of two values for one series and time, one is acknowledged and never shown

Status: open

**Found by** reading the manual, which admitted it.

**How it shows.** 9 and then 4 are written for one millisecond. Both are acknowledged, and a read with the second token shows 9, with a warning (core-11).

**Cause.** A series has one sample for each time, and a fixed order chooses it.

**Fix.** None was tried. PromQL has one value for a series and time, so one write would have to be refused.
For that, all writers of a series would have to agree before each acknowledgement. That is possible, but gives up lanes that never contend.

**Test.** `TestBugASecondValueForOneTimeIsShownOrRefused` in cmd/pail.

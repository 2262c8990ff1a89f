# W15: of two values for one series and time, one is acknowledged and never shown

Status: limit

**Found by** reading the manual, which admitted it.

**How it shows.** 9 and then 4 are written for one millisecond. Both are acknowledged, and a read with the second token shows 9, with a warning (core-11).

**Cause.** A series has one sample for each time, and a fixed order chooses it.

**Attempt.** The ingester remembered what it had been sent, and refused a second value. The marked test passed. With two nodes, 9 sent to one and 4 to the other were both acknowledged, as before.
And 4 and then 9 sent to one node gave 4, so a write that the fixed order would have shown was refused.

**Why no fix is possible.** P2 conflicts with P25 and P47. PromQL has one value for a series and time, so both cannot be shown, and one write would have to be refused.
But whichever comes first has been acknowledged before the other is known, and P25 promises that the same one counts in either order. So in one of the two orders, an acknowledged value is not shown.

**Test.** `TestBugASecondValueForOneTimeIsShownOrRefused` in cmd/pail.

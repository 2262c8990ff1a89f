# sheets-1: one tenant took all the room for sheets

Status: fixed

**Found by** a model that tested sheets, on a node with 320 MiB.

**How it showed.** One tenant kept asking for more series than sheets had room for. Another's 1.4 MB of sheets were all dropped, and were not made again, so its rules lost their speed. No answer changed.

**Cause.** The budget had no shares. When it shrank, the sheets that were asked for longest ago went first, and whoever asked most often took the room that came free.

**Fix.** A tenant makes sheets only while it has less than seven times what is still free, and keeps them up to fifteen times. When the budget shrinks, only tenants with more than an equal share lose any.

**Tests.** internal/metrics: TestOneTenantLeavesAnotherRoomForSheets.

**Cost.** A tenant that is alone can use fifteen sixteenths of the budget.

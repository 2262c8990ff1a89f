# RES-10: other tenants left no room for one alert, or held it up

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** After 17 full tenants the next could hold 135 bytes. One tenant's 4,000 groups delayed another's alert by 9 s.

**Cause.** Each tenant got half of what was left, with no floor. All queued for the same 16 connections.

**Fix.** Every tenant may hold 64 KiB of alerts, and may use 8 of the connections.

**Tests.** `TestOtherTenantsLeaveRoomForOneAlert`, `TestOneTenantsGroupsDoNotHoldUpAnothersAlert`.

**Cost.** One tenant alone sends half as many requests at once.

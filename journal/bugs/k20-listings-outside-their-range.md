# K20, core-17: a listing names streams, services or operations that have no row in its range

Status: fixed

**Found by** reading the manual, which admitted it. A model that tested the core showed it on a real node.

**How it showed.** A stream with one line before a range and one after it was listed for that range. So were the services and operations of spans within a minute of it.

**Cause.** Listings went by the first and last times in indexes.

**Fix.** An index now decides only where it is sure: a stream's first or last time is in the range, or a block of spans lies wholly inside it. Otherwise the rows' times are read.

**Test.** `TestAListingLeavesOutAStreamWithLinesOnlyAroundItsRange` in internal/logs. The models of logs and of traces now demand exact lists.

**Cost.** A listing of logs whose range lies inside a block reads the ids and times of that range's row groups.

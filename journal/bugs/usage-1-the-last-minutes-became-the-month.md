# usage-1: `pail usage` answered with the month, where it had promised the last minutes

Status: fixed

**Found by** a model that tested usage and events, before any release.

**How it showed.** `pail usage` and `/api/v1/usage` gave the month's totals to a program that asked as P282 allows. A service that began to flood a minute ago was then hidden behind weeks of others' rows, and so was whether refusals had stopped. Neither answered while the bucket was down, which is when someone looks.

**Cause.** Months took the place of the two periods of ten minutes, and the promise was rewritten to match.

**Fix.** A node counts in both. A request that names no month gets what it got before, and needs no bucket. The periods have their own room for names, so a month that is full of them hides no present cause.

**Test.** `TestUsageCoversTwoPeriodsOnEveryNode` is back, unchanged. `TestTheLastMinutesNeedNoBucketAndNoRoomInTheMonth` is new.

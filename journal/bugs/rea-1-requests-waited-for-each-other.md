# REA-1, REA-8, WRI-16: a query waited for memory that would never be free

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** Of 60 panels with a variable of 1,000 values, 49 hung for two minutes on an idle node (REA-1). A query that had once met another waited two minutes
for more than tails and connections left its tenant (REA-8). In seed 1700019 of the simulation a small node never answered a read again (WRI-16).

**Cause.** A request held its parameters in the account in which its query then waited, so each waited for what the other waiters held.
And a wait asked for a size without regard to whether the account could ever have it.

**Fix** (sched/memory.go).

- Parameters, queries and scans are three stages, with an account each. A stage waits only for the next.
- One scan at a time could already run without room. Now one query at a time may too, if its account holds nothing, so that no end of a neighbour would help it.
- Work whose share would be too small even once all other tasks had ended gets what the budget has left. That also mends a relative: a large merge waited for ever
  beside tails and idle connections.

**Tests.** `TestRequestsDoNotWaitForEachOthersParameters` (internal/node). In internal/sched, `TestAQueryDoesNotWaitForMoreMemoryThanThereIs`,
`TestAMergeRunsBesideTailsAndConnectionsThatStay` and `TestRequestsQueriesAndScansAllEndHoweverFullTheMemoryIs`. Seed 1700019 passes.

**Cost.** A full node may hold one query, a sixteenth of its memory, beyond the budget. A tenant's parameters and queries together may hold three quarters of what is free, where it was half.

**Not taken.** To refuse with 429 where a wait is hopeless. A node whose tails stay large would then refuse the same query for ever.

**Tried against the fix.** Bursts of 150 reads of six kinds, with up to 3,000 values in a parameter, from two tenants, on two nodes of 128 MiB to 1 GiB with slow blocks. On the made-up clock each was answered or refused within half a second.

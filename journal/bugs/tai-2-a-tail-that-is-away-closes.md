# TAI-2: a live tail that is away for over half a minute closes, where it should wait the error out

Status: open

**How it shows.** The tail's own node is paused or cut off from everything, or `Follow` cannot reach any node, while the others go on. In the simulator a pause of 30 s was waited out.
After 40 s the tail closed with "cannot go on without a gap". That breaks P50's "waits out errors". It says so, and the lines are stored: query for them, and open a new tail.

**Cause.** It came with the fix of LOG-1. The tail reads commits, and those are swept 20 s after every shard has flushed them. A block does not say which commit brought a row.

**Tried.** A tail that has itself sent every earlier line of its query reads the query again and sends the rest. That works, but few tails of a busy service are such.

**Not taken.** Going on by the lines' times misses late lines in silence, which was LOG-1 and is worse. Keeping commits for longer only moves the limit.
A whole fix needs blocks that record the commit of each group, which is a new format.

**Test.** `TestBugALiveTailWaitsOutAPauseOfItsOwnNode` in lab/sim.

# K52: on a starved ingester a write waits up to 12 s at the door

Status: open

**Found by** a model that read the journal and the manual against the promises.

**How it shows.** In a backlog of 2,000 writes, 384 waited for longer than 3 s. A sender with a short timeout gives those up.

**Cause.** A starved node keeps the writes that it should reach within 12 s, since refusing a backlog again and again took the CPU that clears it.

**Fix.** None was tried. Refusals would first have to be cheaper.

**Test.** internal/sched: `TestBugAStarvedProcessKeepsNoWriteAtTheDoorForOverThreeSeconds`.

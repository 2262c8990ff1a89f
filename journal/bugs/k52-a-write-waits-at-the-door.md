# K52: on a starved ingester a write waited up to 12 s at the door

Status: fixed

**Found by** a model that read the journal and the manual against the promises.

**How it showed.** In a backlog of 2,000 writes, 384 waited for longer than 3 s. A sender with a short timeout gives those up.

**Cause.** A starved node kept the writes that it should reach within 12 s, since refusing a backlog again and again took the CPU that clears it.

**Fix.** That rule is gone, so a write is let in or refused within 3 s, like a read. [No run had shown](../saturation.md) that it gained anything by itself.
Two ingesters and two query nodes took 360 writes a second on two cores, which 20 busy loops shared for 30 s. With the rule, two runs gave up 6,595 and 5,551 of 23,400 writes. Without it they gave up 3,968 and 5,916, and were well again as soon.

**Test.** internal/sched: `TestAStarvedProcessKeepsNoWriteAtTheDoorForOverThreeSeconds`, which was marked. `TestAStarvedProcessRefusesABacklogAfterThreeSeconds` replaces the test that demanded the longer wait.

**Cost.** None was seen in those runs. A larger backlog may be refused more often, which takes CPU.

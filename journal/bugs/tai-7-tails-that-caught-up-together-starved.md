# TAI-7: tails that caught up all at once hardly got on

Status: fixed

**Found by** a run of 80 tails on a real node.

**How it showed.** 80 tails resumed on a real node of 256 MiB, each 80,000 lines behind. After about 230 s on crowded cores they had been sent 0.4 million of the 6.4 million lines, and none had caught up.
The node stayed within its memory.

**Cause.** Their polls waited for memory and cores side by side, and ran out of their 30 s together. The work was lost, and a tail whose first poll failed began again with as large a step.

**Fix.** On a node, four of a tenant's tails at a time may poll as they resume, or after a slow poll that failed or left them behind. A poll's time begins with its turn.
Run beside the other on the same cores, this build had sent 5.3 million lines by then.

**Test.** api/loki `TestTailsThatAllResumeAtOnceGetOnAsFastAsTheNodeCanServeThem`. Without the fix, 1 of its 100 tails was served.

**Cost.** A tail that resumes waits for those before it, and gets 429 after 30 s. So four slow polls hold up their tenant's other tails that need a turn, on that node. Tails that keep up take no turn.
The tails of very many tenants could still crowd each other. That was not run.

**Tried against the fix.** A tail's credential was checked before its wait for a turn, so it could read lines that were written up to 30 s after its node had learnt of a revocation.
It is now checked after the wait. `TestATailThatIsRevokedWhileItWaitsForATurnReadsNothing` failed before.

With eight tails whose polls all ran out of time, another that needed a turn got none in ten minutes: it gave up its place every 30 s. One failed poll was enough to need one.
An open tail now keeps its place, and needs none after a poll that took under half a second. Both cases of `TestATailThatHasFailedOnceGoesOnBesideTailsThatAreStuck` failed before.
In one run each of the 80 tails on a real node, which shared two cores with them, 2.3 million lines were sent in 55 s, and 2.7 million without this change. Both peaked near 200 MiB.

400 open tails on a real node of 512 MiB, which shared two cores with them, were given 20,000 lines of 500 bytes at once. The node peaked at 429 MiB, closed none, and took every write within a quarter of a second where that was timed.
They were sent 2.7 million lines in 80 s, and 2.2 million when every tail that failed or was behind needed a turn. Both slowed to a third or less after the first 25 s.
With 200 more tails that read nothing, it peaked at 441 MiB, and the others were sent 1.6 million lines in 125 s, with almost none for half a minute. No run went on until all had caught up.

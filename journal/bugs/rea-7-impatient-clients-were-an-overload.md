# REA-7: a slow bucket and clients that gave up got a tenant's other reads refused for want of CPU

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** Blocks took 8 s, and eight clients gave up after 5 s. Of 60 reads that needed no block, 50 got 429, on a node that used no CPU.

**Cause.** A scan that was cancelled never said why it had taken so long, so all its time was counted as a wait for a core.

**Fix.** That guess is gone. A scan that lasts reports each second how long it has waited for a core, the present wait included, and only that counts.

**Tests.** `TestASlowBucketAndImpatientClientsLimitNobody` (internal/node), and `TestAWaitForACoreCountsWhileItLasts` (internal/sched).

**Cost.** A client that gives up within a second, or whose replica is of an older build, tells its node nothing of an overload.

# OVE-3: on a crowded machine a node handed out cores that it did not have, and starved the store and its peers

Status: fixed

**How it showed.** In the check of [forty nodes](ove-1-forty-nodes-on-three-cores.md), the query nodes held their cores for 155 s in half a minute, and got 30 s of CPU.
Whenever reads ran, a request to the store took 2 s, proofs failed, and with them the reads. Then the store caught up, and it began again.

**Cause.** Each scheduler took all the cores that it saw for its own. Its threads only made the kernel's queue longer for everybody.
It also measured CPU by the time that a core was held, so a scan of 4 ms passed for a long one.

**Fix** (sched/supply.go). Twice a second it compares that time with the CPU of the process. Below a half it halves the cores that it hands out, and above three quarters it doubles them again.
Tasks are charged in that proportion.

**Tests.** internal/sched/supply_test.go, seen to fail without the fix.

**Cost.** Beside a neighbour that takes over half of its cores and does not give way, a node gets less of them than before. Only Linux has this. The simulation does not see it.

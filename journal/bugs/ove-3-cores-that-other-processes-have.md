# OVE-3: on a crowded machine a read was charged for the time that other processes had its core

Status: fixed

**Found by** the forty-node check.

**How it showed.** In the check of [forty nodes](ove-1-forty-nodes-on-three-cores.md), the query nodes held their cores for 155 s in half a minute, and got 30 s of CPU.

**Cause.** The scheduler measured CPU by the time that a core was held, so a scan of 4 ms passed for a long one.

**Fix** (sched/supply.go). Twice a second it compares that time with the CPU of the process, and tasks are charged in that proportion.

**Tests.** `TestAReadIsNotLongForTheTimeThatOtherProcessesHadItsCore`, seen to fail without the fix.

**Cost.** None is known. Only Linux has this. The simulation does not see it.

**Tried, and taken out again.** The nodes' threads also starve the store, when it shares their cores. That is still so, and is part of OVE-1. For it, the scheduler halved the cores that it handed out while they were worth less than half.
But the kernel shares cores by threads, so what a node gives up goes to any neighbour that does not, and the node stays at one. On six real cores beside 18 busy threads, a scheduler
then did 414 pieces of work in 2 s, against 3,083 without. Work that waits without giving back its core can look the same. And the check of forty nodes still failed.
`TestEveryCoreIsHandedOutWhateverOtherProcessesTake` now holds the opposite of what that form's test did.

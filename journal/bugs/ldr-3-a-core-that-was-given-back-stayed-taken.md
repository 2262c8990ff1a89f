# LDR-3: a core that was given back at once stayed taken for 50 ms, and its cost moved shards

Status: fixed

**Found by** runs of `TestWhenAllAreReplacedOneLeadsAndTheRestInherit`, which failed now and then.

**How it showed.** `TestWhenAllAreReplacedOneLeadsAndTheRestInherit/silent` failed twice in about 200 runs, both times with several threads on a crowded core. Shards had moved.
In such a run, a new replica reported a quarter of a core for its flushes, where the simulator's flushes take no time at all. That came to 50 ms in sum, which is a core's lease.

**Cause.** The scheduler woke a goroutine, and only then noted that it had a core. If the goroutine got to its `Pause` first, it found nothing to give back.
So it held the core while it waited for the bucket, until the lease ran out, and was charged for that. Any test that depends on placement or on a free core could meet this.

**Fix.** The core is noted before the goroutine is woken.

**Test.** `TestACoreThatIsGivenBackAtOnceIsNotCharged` in internal/sched. It shows a race, so without the fix it failed in only 3 runs of 10, with a quarter of its present rounds.
`TestAGoroutineHasItsCoreWhenItIsWoken` looks at the very moment of the race, and failed in 50 runs of 50 without the fix.

**What is not proven.** That this race is what made the simulation's test fail rests on the 50 ms. No other way to be charged a lease was found, but a delay that was planted at the race did not fail that test in 12 runs.

**Cost.** None. No format or protocol changed.

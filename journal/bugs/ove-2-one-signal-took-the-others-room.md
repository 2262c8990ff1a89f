# OVE-2: one commit could take a stuck signal into the room of the others, whose reads were then refused

Status: fixed

**How it showed.** `TestLargeAShardThatCannotFlushHoldsUpOnlyItsOwnKeys` began to fail. While logs could not be flushed, a read of metrics got 503, "no memory for more of the tail", though the tail of metrics was empty.

**Cause.** A replica that has any room takes a whole commit, and only then knows what that cost. One commit took the tail of logs from 69% to 96% of the tails' memory.
The sixteenth that each other signal is left was only what remained, and nothing did. Which change moved that step to the end of the tail was not traced.

**Fix.** A signal may always take its own sixteenth (`memory.free` in internal/shard).

**Tests.** That one, and `TestASignalKeepsItsSixteenthWhenAnotherHasGonePastItsRoom`.

**Cost.** The tails may pass their limit by as much as that last commit took from the others, which is an eighth at most.

**A try that failed.** Keeping excerpts out of the other signals' room. The step was that of a whole commit.

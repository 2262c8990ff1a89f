# OVE-2: one commit could take a stuck signal into the room of the others, whose reads were then refused

Status: fixed

**Found by** runs of `TestLargeAShardThatCannotFlushHoldsUpOnlyItsOwnKeys`.

**How it showed.** `TestLargeAShardThatCannotFlushHoldsUpOnlyItsOwnKeys` began to fail. While logs could not be flushed, a read of metrics got 503, "no memory for more of the tail", though the tail of metrics was empty.

**Cause.** A replica that has any room takes a whole commit, and only then knows what that cost. One commit took the tail of logs from 69% to 96% of the tails' memory.
The sixteenth that each other signal is left was only what remained, and nothing did. Which change moved that step to the end of the tail was not traced.

**Fix.** A signal keeps its own sixteenth until the tails are a tenth over their limit (`memory.free` in internal/shard).

**Tests.** That one, and `TestASignalKeepsSomeRoomWhenAnotherHasGonePastItsRoom`.

**Cost.** The tails may pass their limit by as much as that last commit took from the others, which is a tenth and a commit at most.

**What that left.** A commit that took the tails more than a tenth over still had every read of the other signals refused. Now a signal always has a thirty-second besides.
`TestASignalIsServedHoweverFarAnotherHasGonePastItsRoom` failed without that. After such a commit the tails may grow by two thirty-seconds more, and a commit of each.

**Tries that failed.** Keeping excerpts out of the other signals' room. The step was that of a whole commit. A sixteenth without that bound let the tails grow past the bound of `TestHazard25NoCheckpointForAnHour`. Giving it only while the tails are within their limit did not mend the bug, and a thirty-second mended it in three runs of four.

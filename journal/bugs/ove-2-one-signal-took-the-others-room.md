# OVE-2: one commit could take a stuck signal into the room of the others, whose reads were then refused

Status: fixed

**Found by** runs of `TestLargeAShardThatCannotFlushHoldsUpOnlyItsOwnKeys`.

**How it showed.** `TestLargeAShardThatCannotFlushHoldsUpOnlyItsOwnKeys` began to fail. While logs could not be flushed, a read of metrics got 503, "no memory for more of the tail", though the tail of metrics was empty.

**Cause.** A replica that has any room takes a whole commit, and only then knows what that cost. One commit took the tail of logs from 69% to 96% of the tails' memory.
The sixteenth that each other signal is left was only what remained, and nothing did. Which change moved that step to the end of the tail was not traced.

**Fix.** A signal always keeps its own sixteenth (`memory.free` in internal/shard).

**Tests.** That one, `TestASignalKeepsSomeRoomWhenAnotherHasGonePastItsRoom` and `TestASignalIsServedHoweverFarAnotherHasGonePastItsRoom`.

**Cost.** After such a commit, the tails may pass their limit by two sixteenths more, and a commit of each signal.

**Tries that failed.** Keeping excerpts out of the other signals' room. The step was that of a whole commit.
Giving the sixteenth only until the tails were a tenth over their limit, and a thirty-second beyond that, left the first test failing in 4 of 18 runs of 9c8b5b76: metrics needed a twenty-first. It now passes 18 of 18.
That bound was there because the tails had once grown past what `TestHazard25NoCheckpointForAnHour` allows. Without it, that test now passes 26 of 26 runs. What changed in between was not traced.

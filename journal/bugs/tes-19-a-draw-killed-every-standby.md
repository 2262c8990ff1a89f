# TES-19: a test of the leader's death let chance choose between two cases

Status: fixed

**Found by** CI, which failed `TestTheRestGoOnWhenManyDieWithTheLeader` on a commit that had passed before. Its message was not kept.

**Cause.** The case "a third" kills the leader, two standbys and 97 other nodes, whose ids are random. Once in about 900 runs those include the other six standbys. A member must then see the checkpoint stand still, which takes 6.3 s, and the limit of 2 s is for a standby.
With all eight killed on purpose it failed 4 times in 4, and with one alive it did not fail. That CI met this very draw is an inference.

**Fix.** That case spares the last standby. Two more cases kill all standbys but one, with the same limit, and all of them, with the limit that "two thirds" has for the same path.

**Test.** That test.

**Cost.** None. The product is unchanged.

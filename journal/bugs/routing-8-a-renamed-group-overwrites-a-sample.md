# routing-8: a renamed group can evaluate a time twice, and change its sample

Status: open

**Found by** seed 92000118 of the oracle's `drawLeaps`, with edits that race. It was the only one of 300 such worlds to fail, and needs no fault. It is older than the fix of [routing-5](routing-5-a-move-lost-the-rows-of-an-overrun.md).

**How it shows.** A group is renamed at 119.1 s, and both names have a time at 123 s. The sample of that time is committed as 2, and half a second later as 3.

**Cause,** by the run's steps. The node had not yet polled, so it evaluated 123 s under the old name. The new group begins at the edit, and evaluated that time again.
Mostly both give the same value. Here the rule counts the samples of a rule that comes after it in the group, so the second evaluation also counted the one that the first had written.

**What is left to try.** An heir could skip the times that the old group's record shows as made. Its followers would have to skip the same ones.

**Test.** `TestBugEditsThatRaceOverwriteNoSample`, with the tag `large`.

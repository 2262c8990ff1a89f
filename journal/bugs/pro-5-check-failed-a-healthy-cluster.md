# PRO-5: `pail-lab check` failed a healthy cluster

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

`pail-lab check --seconds 60 --seed 1 --faults none --profile stalls --node-arg=--compact-interval=5s` ended with "compaction does not keep up", for a backlog of 3 epochs.

The rule wanted to see the backlog fall. Since 4fd9358 the shards are flushed evenly apart, so the one that is furthest behind is always about as far behind,
and the gauge can stand still on a healthy cluster. The test was wrong, and Pail was not.

The rule now also passes a backlog of under 45 epochs that has not grown for 20 s, if no checkpoint was 10 s old in that time and every look at it was answered.
A shard that cannot flush falls behind by an epoch with each checkpoint, so it cannot pass that. The limits of 45 epochs and 3 minutes are as they were.

`TestOnlyASmallBacklogThatShrinksOrIsSteadyKeepsUp` has the two cases that showed the bug. It adds the ways in which a stuck cluster could look steady: slow checkpoints,
rare ones and none. A check may take 20 s longer.

A review found that rule laxer than the old one. A shard that had just got stuck was hidden for those 20 s behind healthy ones at a steady 15 epochs.
So the backlog must now stay as it is for 20 s and one more gap between checkpoints for each of its epochs. The test has three more cases, two of which passed wrongly before.

# MET-27: a delta is taken to follow that of another sender

Status: fixed

**Found by** the random test of deltas, in 9 of 5,000 seeds. The first three were put down to [shippers-5](shippers-5-a-far-overlap-changes-a-graph.md), wrongly.

**How it showed.** Two OTLP senders shared their labels, and each had left out an export. An instant query's `increase` was 643, and a graph's was the true 406.

**Cause.** Senders were told apart only if several had points in the query's range. Otherwise the other's deltas in the margin were joined to the series.
One of those then passed for the predecessor of the window's first delta, which was scaled up.

**Fix.** The margin loses the senders that a longer range would tell from this one. No labels change.

**Test.** `TestADeltaDoesNotFollowThatOfASenderWhichIsQuietInItsWindow`.

**Cost.** Senders of deltas are also compared if all but one are in the margin. It was not measured.

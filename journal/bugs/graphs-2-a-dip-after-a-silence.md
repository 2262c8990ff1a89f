# graphs-2: a refreshed graph can miss a sign of two senders that spans a long silence

Status: limit

**Found by** a model that read the fix of [graphs-1](graphs-1-a-kept-graph-loses-a-warning.md).

**How it shows.** A counter is silent for more than half an hour, comes back a little lower, and passes its old value with the next sample. A new graph warns of two senders, and one that is refreshed may not.
So it is if the low sample stands alone between two silences of more than 200 s, and with two senders that write less often than every twelve minutes. The values are the same either way.

**Cause.** A refresh reads half an hour at most, and a series that comes back with one sample looks like a new one. [graphs-3](graphs-3-a-cheaper-refresh-warned-less.md) has the shorter silences.

**Why it stays.** New series appear in a large metric every second. To tell them from those that come back, each graph would have to keep the identity and the last samples of every series, which is many times the size of its groups.

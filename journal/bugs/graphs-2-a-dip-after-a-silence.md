# graphs-2: a refreshed graph can miss a sign of two senders that spans a silence

Status: limit

**Found by** a model that read the fix of [graphs-1](graphs-1-a-kept-graph-loses-a-warning.md).

**How it shows.** A counter is silent for more than 200 s, comes back a little lower, and passes its old value with the next sample. A new graph warns of two senders, and one that is refreshed may not.
So it is with two senders that both begin after the graph was first computed and write less often than every three minutes, or that write less often than every twelve. The values are the same either way.

**Cause.** A refresh reads only the last minutes, where a series that comes back looks like a new one.

**Why it stays.** New series appear in a large metric every second. To tell them from those that come back, each graph would have to keep the identity and the last samples of every series, which is many times the size of its groups.

# Where the time goes in the whole fleet

## One zone, to find the slow step

On one machine a write is acknowledged within 270 ms, at p99. In runs of the whole fleet that took 450 to 600 ms, even while reads were healthy, and 3 s in the first 20 s. After a lost third, writes were given up.
A machine of 32 cores carries a third of one zone's bytes at most, and has no network. So it cannot answer these:

1. Which step of a commit takes the extra time, when a zone's crew has 90 MB a second? How much of that is the stand-in's, or the network's?
2. What do the ingesters do in a cold start, and after a lost third?

The smallest cluster that answers them is one zone at a third of the load: 66 ingesters on 6 machines, and 16 query nodes. The stand-in and the generators have 8 machines each.

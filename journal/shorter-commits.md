# Shortening a commit at the fleet's load

## The problem

In calm, [the whole fleet](where-the-time-goes.md) held a write for 25 ms at the median and 90 at p99, where a beat is 33. A segment of 2.9 MB took 117 ms where the profile gives 82, and about 35 ms were in no step at all.

## What was kept

**A write that just misses its flush goes to the next flusher.** It had waited a whole period. The flusher now hands it back, once, if it is small and its sender is not starved.
In virtual time, with a third of the hand-overs 15 ms slow and a store without delay, the p99 fell from 115 to 45 ms, and the median rose from 27 to 29. A ninth of the writes crossed the zone twice.

**Only a starved sender gathers writes.** Timers that were 2 ms late had been enough to hold writes for up to 16 ms, and 39% of the fleet's writes travelled with another. This costs more calls. Neither its gain nor that cost has been measured.

## What was not

These are from a Monte Carlo model of one zone with 87 MB a second, on `stalls`. A flusher's link carries 160 MB a second, which would explain the segment's excess. No machine here can carry such segments with cores to spare, so none was built.

| | Median, ms | p99 | Dollars a month for the puts |
|---|---|---|---|
| **Three flushers, and two copies at once** | 191 | 289 | 4,700 |
| Two halves side by side, with two copies each | 185 | 284 | 7,070 |
| The same, with the second copies at the median | 191 | 314 | 5,870 |
| The second copy at the median | 189 | 325 | 4,110 |
| The second copy once the first has left | 181 | 278 | 4,690 |
| Up to four copies of a record whose segment was slow | 191 | 277 | 4,890 |
| Two flushers | 240 | 340 | 3,130 |
| Four flushers | 167 | 265 | 6,260 |
| Five flushers | 152 | 250 | 7,830 |

- **Halves lose to a fourth flusher** in both time and price. They share the link, and the commit waits for the slower one.
- A fourth flusher takes off 24 ms for $1,560, and the bill is over its target already. `bytesPerFlusher` is the one number to change.
- Copies one after the other are free, if the link is what they wait for. If each connection is slow instead, the second only comes later. The report's `stand_in_segment_body` shows how long the transfer takes, but not which of the two it is.
- More copies of late records are the cheapest gain. But a real flusher's segments are often slower than its best quarter, by which they are judged, so the price may be three times the model's.

The stand-in adds its 80 MB a second to the time that a body really took to arrive. So on separate machines a segment pays for its bytes twice. That was left, so that runs stay comparable.

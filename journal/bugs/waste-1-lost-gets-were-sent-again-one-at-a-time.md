# waste-1: gets that an outage had lost were sent again one at a time, and a key that hung passed for a long queue

Status: fixed

**Found by** a model that tested [the bound on wasted attempts](../slow-parts.md), which caused both. No release has them.

**How it showed.** In virtual time, a store lost all gets for 12 s. At 20 gets a second, the last of them ended 5 s after its return, where that had taken 0.13 s.
And while one key hung, `Client.QueueTime` rose to 40 s, so the node would have waited 80 s before it read past a reader.
Both were measured on the bucket's client alone. Two whole query nodes that lost their gets for 4 to 45 s answered within about a second, with the bound, with the fix and with neither.

**Cause.** The first four hedges of an outage count as wasted until their calls end. So each resend passed the bound, which forfeited the resends that the successful ones had earned.
The time of a queue was bounded only where it spaces the probes.

**Fix.** What a successful resend earns is not forfeited, so their number doubles with each round trip. The last get now ends after 0.6 s.
A queue that is not seen to answer counts as 3.2 s at most, wherever its time is used. A slow part gets as many requests as before: 3,597 from 48 nodes, against 3,590.

**Tests.** `TestGetsThatAnOutageLostAllEndSoonAfterIt` and `TestAKeyThatHangsForEverIsNotTakenForALongQueue`, in internal/store/bucket.

**What is left.** After a fault that lost 70% of the attempts, the last get ends up to 3 s later, where it took 0.8 s without the bound.
And while several keys hang for ever, they take most probes. With three of them and five other gets a second, of which 1% were lost, some of those ran into their limit of 20 s. Without the bound none took 0.1 s.

**Tried, and not kept.** Each call got one more attempt once it had waited for the queue's time. Those gets then took 3.3 s at most, but 48 nodes sent a slow part 3,940 requests, which is over their test's limit.
Allowing it only while no queue answers gave 3,604. But tails then loaded from the slower part in 26 and 29 s, against 23.

# What a write loses at the series limit

## The problem

A write with one new series too many was refused whole, with 422, which no sender retries. Prometheus spreads
series over its batches by hash, so once a target has a few new series, nearly every batch has one. A check from outside
had 900 known series and 200 new against a limit of 1,000: Prometheus had 10,800 samples where Pail had none, `up`
included. The limit that should have contained a runaway label blinded the tenant instead. The documents said so, and a test
required it. Neither had asked what a real sender's batches look like.

## Taking series out of a write

The keeper now answers with the series that do not fit. Three ways to take them out were considered, and only the last was built.

| | |
|---|---|
| Ask the keeper while decoding | The body and a turn to decode would be held during a call to another node |
| Cut them out of the encoded chunks | It should be the fastest, but it is a second writer of the format, and must also mend the table of labels, the keys and the typical time |
| Pass the rest through the builder again | One writer. A property test shows that the result has the rows of a write that never had those series |

It costs only writes that lose a series: 1,955 ns a sample, against 582 ns to decode, on a crowded machine. A tenant that sits at
its limit pays that on most writes, so cutting in place is the thing to try if it ever shows in a profile.

A retry needed nothing new. A sample's identity is its series and its time, so after the limit is raised the stored part is a repeat.

Exemplars used not to count. Remote write 1.0 can send them without their samples, so a refused series would still have been
stored as exemplars, without bound. They now share its place. For the same reason a staleness marker is no exception: every refused
series ends with one. Nor does a marker free a place, or a target that is down for one scrape would lose its places to the flood.

## Keeping the places when the keeper changes

The ledger was only in memory. While a write was refused whole that hardly mattered, but now a restart during a flood would hand
the places to whichever series came first, and they would keep them for as long as they were written.

| | |
|---|---|
| Let a new keeper take everything for a while | The flood gets in at each restart, and stays |
| Ask the shards which series had samples lately | It is the truth, but a write would then wait for a query of millions of series, just when nodes are dying |
| Copy the ledger to a second node | It does nothing for one node, or for a restart of all |
| Keep it in the bucket | Chosen |

The first three were ruled out by these arguments, not by measurement.

The object is two lists of 8-byte ids: the series last written in this ten minutes of the clock, and in the ten before. Two copies
merge by keeping each series' later period, so no node has to own it. Any node that judges reads it first, and puts its own
additions back with If-Match. That also mends the node that judges by itself when the keeper is slow, which used to start from nothing.

| | |
|---|---|
| An hour of 100 steady series and a refused one each second | 6 puts, and a conditional get every 30 s |
| A tenant whose series change all the time | a put every 30 s |
| Taking over a million series, from a bucket in memory | 218 ms and 120 MB allocated, for an object of 8 MB |
| Judging a known series among a million | 190 ns, on the same crowded machine |

So the first writes to the new keeper of a very large tenant may pass the 250 ms that a node waits, and that node then
loads the ledger too. It drops its copy after a minute or so without use.

With the merge taken out, the hazard's test and the one with a real Prometheus both fail. With it, Pail had all 15,300 samples of the
900 known series through the flood and a kill, and every sample of the 100 new ones that fitted.

## What is left

The buckets of a classic histogram are separate series that arrive in separate writes, so one can be stored in part.
After 10 to 20 minutes without any write, all places are free, and a flood competes with the rest on equal terms.

## Giving a place by a conditional put

Saving every 30 s let a crash hand the newest places to a flood, and each side of a partition gave out the whole limit.

| | |
|---|---|
| Give the place in memory, and wait 2 s for a save | It took two gets and a put, and on a slow bucket went on without. Two judges still gave the same places |
| Give it by the put itself, with If-Match | Chosen. It takes one put and no get, unless a rival has come first. Any node may then judge |

The first form of that had the oldest waiting write make the put, and a node wait for its own ledger without end. Both were wrong: see [places-4](bugs/places-4-one-stall-slowed-new-series-for-good.md) and [places-2](bugs/places-2-a-keeper-without-the-bucket-refused.md).
[K7](bugs/k7-established-series-are-refused-as-new.md) has the rest, and [CHK-11](bugs/chk-11-each-side-of-a-partition-allows-the-rate.md) says why the rate is not counted in the same way.

## The keeper's rules in full, as of 8170ebf0

- A series keeps its place for as long as it is written, even if the limit is lowered. When a limit is first set,
  Pail knows no series yet, and they get their places as they come.
- Sending the write again after the limit is raised adds only what was refused.
- Samples, native histograms, staleness markers and exemplars all share their series' fate. A staleness marker does
  not free a place, so a target that is down for a few minutes finds its places kept.
- A metric's metadata is dropped if the write has series of it and all are refused. Metadata that is sent by itself is not limited.
- Each bucket of a classic histogram is a series, so one that is new just as the limit is reached may be stored in part.
- A series counts once, however many [replicas or OTLP senders](../docs/metric-senders.md) write to it. But counted once for each value of their replica labels,
  a tenant's series may be only four times the limit. Past that, what a further replica sends is refused as a new series is. This takes a second round trip to a keeper.
- Refused series do not use up the tenant's rate.

One node, chosen by hashing, is each tenant's keeper. Every write of a
tenant with a rate or series limit asks the keeper first, which costs one round trip between nodes,
and for a series limit 16 bytes a series on the wire. So it
does not matter how writes are spread over nodes. While the nodes agree on the keeper:

- The series limit is exact, but for collisions of 64-bit hashes. A write that passes it and then fails still counts.
- Over any period, a tenant gets at most its rate, plus 5 s of it, plus one write.

The keeper holds only the series that have a place, and only while the tenant writes. It saves them in the bucket under `quota/`:
every 30 s if they have changed, at once if they have grown by a sixteenth, and when it is stopped. The next keeper reads that before it
judges a write, so a flood cannot take the places of established series. Only those that began in the last 30 s before a keeper
crashed or was replaced may have to compete again, and all of them do after 10 to 20 minutes without any write. If an object under `quota/` is lost or
damaged, the series are counted anew. One stays behind when a limit is removed, and may be deleted.

A write waits for a keeper that is slow. If the keeper is dead, which a frozen one is after 3 s, all nodes turn to the same next one, and tell it how much
of the 5 s they know to be used. A write that no keeper has judged within 5 s is judged by its own node.
Writes count from when they are judged, so a batch that has waited may get the next one a 429. A keeper that cannot read the series leaves only those to the next.

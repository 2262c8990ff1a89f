# The cost of a request, beside its rows

## The problem

At scale 0.02, on 6 ingesters and 3 query nodes in three zones, the signals' own code took 37% of the ingesters' profile and 58% of the query nodes'. The rest was the price of asking.
Each sample is counted once here, by the innermost package that it was in.

| Of all nodes' CPU, at dd706509 | |
|---|---|
| gRPC and TLS between nodes, with their system calls | 10% |
| The S3 SDK; its HTTP client | 6%; 4% |
| Go's scheduler | 7% |
| The HTTP server | 6% |
| The collector | 5% |
| Growing the stacks of new goroutines | 4% |

The benchmarks below ran on one core, so each is the CPU of both ends. Each figure is the range of two runs, on a machine whose other cores were busy.

## Calls share streams

Each call opened a gRPC stream: headers and trailers, three contexts, and a new goroutine whose stack was copied several times as it grew.
Now a stream carries calls one after another, and waits idle between them. A call that is given up closes its stream, so cancelling and flow control are still gRPC's.

| `BenchmarkCall` in `cluster/peer` | Before | After |
|---|---|---|
| 100 bytes | 61 to 62 µs, 160 allocations | 27 to 29 µs, 50 |
| 12 KiB | 76 to 84 µs | 46 to 49 µs |

A multiplexer of our own over TLS would also spare each message the hand-over to gRPC's writing goroutine. It needs its own flow control and keepalives, and [when it was tried](calls.md) it gained too little.

## Gets and puts go past the SDK's middleware

The SDK builds a chain of some forty steps for each request, and runs its rules for endpoints each time. Gets and puts now take the endpoint once, and use only its credentials, signer and HTTP client.
Listings, deletions and uploads in parts are rare, and stay as they were. A test compares where both ways send a request, and for which scope they sign it.
One of the forty steps was missed at first. The SDK takes a put for failed if its status is 200 and its body is an `<Error>`, or is cut. Without that step such a put counted as stored, so its writes would have been acknowledged and lost.
A reading of the SDK's list of steps found it, and no run did, since the stand-in never answers a put so. It now has a test.
SeaweedFS 4.18 accepted the signatures. It fails the conformance tests of order and of reading a folder's name, with the old client too. That of conditions failed in one of two runs, and its message was not kept. It then passed 100 times of 100 alone, so that failure is unexplained.
On MinIO that test fails with either client. In about a third of the runs the put after a refused one meets a closed connection, which a `Client` tries again. In the others MinIO ignores If-Match on an absent key, which the probe allows for.

| `BenchmarkSmallS3Requests` in `store/bucket` | Before | After |
|---|---|---|
| A small put and a get | 307 to 340 µs, 974 allocations | 97 to 107 µs, 248 |

## Both, on the main job

Scale 0.02 on 6 + 3 nodes and three cores, a new store, 65 s, one seed. Each row is one run, and the generator took 0.35 to 0.37 cores in all. The last three columns are from 30 s of profiles.
The query nodes' figures follow the moments of their flushes, and differ by a tenth or more between runs of nearly the same build.

| Build | Ingest cores; GB | Query cores; GB | Write-then-read p50, ms | Calls, SDK and stacks, ms | The ingesters' Go scheduler | The query nodes' collector |
|---|---|---|---|---|---|---|
| Before | 0.72; 0.60 | 0.65; 1.52 | 179 | 6,870 | 1,670 | 1,210 |
| **Both changes** | 0.65; 0.58 | 0.59; 1.45 | 166 | 4,070 | 1,570 | 1,150 |
| **A little later** | 0.62; 0.59 | 0.52; 1.35 | 162 | 3,670 | 1,600 | 1,080 |
| With one thread for a process that uses under a third of a core | 0.60; 0.53 | 0.66; 1.71 | 169 | 4,000 | 730 | 1,270 |
| With that, and a heap that grows by 1.5 s of allocations in place of 4 | 0.59; 0.52 | 0.66; 1.05 | 164 | 4,040 | 820 | 2,490 |

**One thread was not taken.** It saves about 5% of a small ingester, and nothing on a query node. The whole fleet's ingesters are twice as busy as these, so they would seldom get down to one.

**The smaller heap was not taken.** It saves about 30% of a young query node's memory, for 8% more of its CPU. An aged heap is large enough to grow by a quarter under both rules, so it should gain little there.
And the room for garbage was given [for the first minute at full load](cores.md), which is still the weakest.

## What is left

- In the ingesters' profile, no function of Pail's own HTTP layer has over 1.3%, with the system calls that it makes.
- At scale 1, the scans' tasks, snapshots and messages took 1.5% of the query nodes' CPU, and the signals' own scans 23%. So a small query's cost is in its scan.
- There the cache of blocks held 134 MB of a young query node's 1,680. It was not changed.
- A row is still copied into a message, and out of gRPC's buffers. That is over a quarter of what an ingester allocates.

## At scale 0.1 none of this shows

By turns against b2bf69e, 894e8c1f took 6.9, 6.9 and 7.7 cores, against 7.2, 6.5 and 6.8. It has these gains and [those of the decoders](a-rows-way.md), but also new filters, heads and the sources of metrics.
Whether those took the gain, or it is small at this scale, was not profiled then. [A later profile](waking.md) has the costs by job.

# A commit enters each zone once, through the bucket

## The problem

Flushers [pushed each owner its slice](slices-and-owners.md), and two thirds of the owners are in other zones. Nobody had priced that.
[Counted at the sockets](counting-traffic.md) it was 60 MB/s at scale 0.1, or $3,100 a month, beside $2,200 for all requests. Reading the same
bytes from the bucket is free but for the GET.

There were also four ways for rows to reach an owner: a feed, a poll, a courier in clusters of over 32 nodes, and a copy of another owner's
tail. Recovery used the ones that ordinary traffic never exercised.

## The options

All three are in 5dca45f, behind `PAIL_VARIANT`, and 72d1d3b removes the losers. The load was `--scale 0.04 --ingesters 21 --queriers 6 --zones 3
--seconds 150` on `stalls`, and each figure is a run on an 8-core machine of its own. Times are p99s in ms.

| | Write then read | Rule with a token | Rule without | Acknowledged to visible | Between zones, MB/s | GET/s | $ a month |
|---|---|---|---|---|---|---|---|
| Every owner gets its rows from the flusher | 280, 286, 280 | 10, 21, 21 | 7, 16, 13 | 28, 38, 35 | 24.5 | 35 | 3,050 |
| Through the bucket, and a token read waits | 289, 279, 282 | 32, 29, 32 | 14, 12, 13 | 140, 95, 94 | 0.3 | 96 | 1,860 |
| **Through the bucket, and a token read may ask the flusher** | 285, 283, 278 | 18, 18, 26 | 12, 14, 16 | 111, 94, 121 | 0.4 | 97 | 1,870 |

Pushing is better at one thing: a write is visible to a query without a token about 75 ms sooner. The promise there is a second.
It costs $1,200 a month at this scale, and that grows with the bytes, while the GETs do not.

**We expected the GET to show in write-then-read, and it does not.** The other zones start to read while the record is being put. A read with a
token goes to an owner in the flusher's zone if there is one. And the slowest writes are those whose record was slow, which gave the GET the most time.
So the shortcut to the flusher gains nothing for the main job. We kept it for the 10 ms that it saves a rule with a token, and limit it to a fiftieth of the bytes that come through the bucket, [now a 25th](calls.md).

## Keeping the GET out of other reads

A query's snapshot used to be all that its node had heard of. With a GET on the way, every query would have waited for some owner to fetch the newest commit.
So a commit enters snapshots only once it has **settled**: its record has won, and the owners have said that they hold it. A read without a token then
waits for nothing, which is why the third column of figures does not differ.

That broke something which we had not foreseen. Rules had relied on each read seeing all that an earlier strong read on their node had seen, and a commit that has not settled
was now left out again. The check of alerts under faults caught it. Rules now ask for that by name, as `signal.Latest`.

A test that such reads never wait then failed in 45 of 1,405 runs. We blamed proofs that settle too soon, and changing that made no difference. It was the
checkpoint, whose frontier went into snapshots as soon as it was read. Now the one before it does, and none of 642 runs failed.

## One path

An owner that lacks a commit asks that commit's reader, whether the commit was announced a moment ago or is one of thousands in a checkpoint. The feeds, polls, couriers and copies of tails are gone.

Each zone has eight readers, the ingesters that rank last, since those seldom flush. Having a few keeps the connections from growing with the ingesters. Two faults showed later:

- With a hung reader as the only source, a token read waited 5 s. A fetch now gives up once its sources are down, and the owner reads the bucket itself.
- A reader that answered pings but had lost the bucket stayed a reader, and a loading node got 128 commits in 5 s. It now refuses at once while its own reads are stuck.

## What is left

- Losing a shard's owners now always means reading the bucket. We have not timed that at scale 1.
- A commit is still announced to every query node, so those messages grow with the query nodes, though no longer with the ingesters.

# How a write commits

## The problem

Two hundred ingesters must each make a batch durable four times a second, in a bucket that offers
two conditional puts and nothing else, while processes are killed and paused and one request in a
hundred stalls for seconds. A reader must be able to find every acknowledged write, and to know when
it has.

## How others commit

| System | Its commit | Why not here |
|---|---|---|
| Delta Lake | Put-if-absent of the table's next numbered log entry. A loser reads the winner and tries the next number | Every writer contends for one key. An attempt and its retry take a GET and a PUT, so a key yields about 15 commits a second. We need 800 |
| Iceberg | A new metadata file, then a compare-and-swap of one pointer in a catalog | The same single point, and the catalog is a second durable system |
| SlateDB | One writer puts numbered log objects if absent. A new writer fences the old by taking its next number | One writer for each database. Its RFC 26 shows the trap in cleaning up: once a numbered object is deleted, a paused writer can win that number again |
| WarpStream | Any agent uploads one file for all partitions every 250 ms, then commits it to a metadata service, which orders it | The metadata service is durable state outside the bucket |
| Ravel | A data object and a commit record for each shard, with a token for each. Readers list the recent records, and an hour is sealed after a margin of time | With 64 shards that is 64 times our requests. Its own documents name the costs of the margin (a fast clock can seal an hour too early) and of idempotency markers (a crash between commit and marker duplicates the write) |

## What Pail does

It takes WarpStream's one object for everything, SlateDB's numbered slots and fences, and Ravel's
tokens, and gives every writer its own sequence, a lane, so that nothing contends. Order between lanes
is never needed: a snapshot is a position in each. The single contended key, the checkpoint, is
written once in 2 s, and nobody waits for it.

SlateDB's trap is closed by never deleting the fence that ends a lane. Records below it can be
swept, because a late copy of one has the same bytes and lies below the checkpoint's position.

`make spec` checks the eight rules in [architecture.md](../docs/architecture.md). They hold in
14,892,608 states, and in 1,004,540 with one checkpointer and registrations that vanish. Each of the nine weakened models breaks an assertion.
Both together held once, in 38,096,568 states, which is too slow for every run.

Three choices that the model leaves open:

- **The segment's index is in the record.** A reader has the record anyway, so it needs one ranged
  GET for its keys, not a GET for a footer first.
- **Tokens are signed.** Otherwise a forged token could name a slot that will never be filled, and
  nothing could tell it from a commit that a slow reader has yet to find. With a signature, a missing
  commit that is not compacted is damage, and is reported as such.
- **A lane ends rather than leave a slot in doubt.** If a put can't be resolved, the lane takes no
  more commits. So a slot only ever sees one record, which later let owners
  [index rows before they commit](slices-and-owners.md).

## Hedging, on and off

Commit 36f832a, `pail-lab bench --scale 0.01 --seconds 180` on `stalls`, with and without
`--node-arg=--no-hedging`, alternately on an otherwise idle 32-core machine:

| | Acknowledgement p99, ms | Write-then-read p99, ms | Visible p99, ms | PUT/s | GET/s |
|---|---|---|---|---|---|
| off | 3,411, 2,922, 795 | 4,958, 4,227, 3,787 | 5,816, 4,465, 4,001 | 16.7, 16.7, 16.6 | 61, 62, 61 |
| on | 515, 547, 502 | 566, 668, 572 | 575, 648, 528 | 17.8, 17.9, 17.7 | 68, 68, 67 |

Hedging costs 7% more puts. `spec/ack_wait.py` gives 490 ms as the floor for this policy.

We expected about 4,450 ms without hedging, from the same script. It was less, and once only 795 ms,
most likely because the spare lane stays on: it rescues a stalled record, which leaves only the 1% of segments
that stall, and so the 99th percentile sits right on the edge of the stalls.

## The baseline

The tag `baseline` is commit **36f832a**: every query node holds all keys and follows the bucket
alone, and nothing is compacted. Its figures are the "on" row above, with 0.62, 0.66 and 0.64 cores,
2.7, 2.7 and 2.8 GB after three minutes (and growing), 2.1, 2.2 and 2.6 LIST/s, and no violations.
It meets the acknowledgement target of 550 ms. It misses the target for GETs, 40 a second at that
scale, because each query node polls every lane.

## How each object is written, as of 8170ebf0

| Key | Holds | Written |
|---|---|---|
| `store` | the store's id, secret and [format](../spec/design.md#formats) | if absent, after the first checkpoint, and If-Match when the format rises or the catalog is rebuilt |
| `lanes/<lane>`, `lanes2/<lane>` | a lane's kind and its writer's address, twice, so that a survey finds the lane if either vanishes | before the lane's first commit |
| `lanesnew` | the **roll**: the lanes that took a write before a checkpoint listed them. If it is lost, surveys list all slots until the leader has made it again | If-Match, beside such a lane's first upload, whose write waits at most 2 s for it |
| `segments/<lane>/<n>` | one flush: the chunks of all signals and tenants, in key order. Now and then a [correction](../spec/design.md#when-a-record-is-lost) | once |
| `commits/<lane>/<seq>` | a record that names segments or proposes blocks, or a fence | if absent |
| `blocks/<lane>/<n>` | Parquet of one signal | once |
| `access` | [credentials and tenants' limits](../docs/security.md), if any were ever set | If-Match |
| `guarded` | the last version of `access` that had authentication on. It shows that `access` must exist | If-Match, once authentication is on |
| `quota/<hash of tenant>.2` | the active series of a tenant with a [series limit](../docs/security.md#past-the-series-limit). No row depends on it | If-Match |
| `catalog/current` | the checkpoint | If-Match |
| `catalog/roster` | a recent [roster](../spec/design.md#the-leader). No answer depends on it | If-Match |
| `catalog/pages/<generation>-<random>` | a part of one of the checkpoint's long lists | once |
| `witness` | a copy of a recent checkpoint, and of `store` | if absent when the store is made, and If-Match before anything is deleted |
| `retention` | the version of the retention, if it has been set, or a repair has rebuilt the catalog or given rows up | If-Match |
| `retention-reserved` | the highest such version that `pail retention` or a repair has meant to store. The next change goes beyond it | If-Match |
| `rules/index` | which object holds each tenant's [rule files](../docs/rules.md) | If-Match |
| `rules/records/bundle-<n>`, `rules/records/<group>` | rule groups' cursors, alerts, live series, latest samples and ledgers of episodes; a large group has an object of its own | If-Match |
| `rules/shelves/<random>` | all of one tenant's rule files, and the texts that its groups had lately | once |
| `stamps/<expiry>/<write>` | the time given to a [keyed log write without timestamps](../docs/logs-storage.md#counting-once) | if absent, then If-Match |
| `probes/...` | the test of conditional puts that each node makes at start, its proof that it shares the bucket with its peers, and readings of the bucket's clock | and removed again |

Records, registrations, pages, the checkpoint and `store` have one envelope: a magic string, a format
version, the body, and a CRC-32C of all three. A segment is a version and a run of sections of about
32 KiB. The record holds each section's signal, keys, length and checksum, so a reader fetches only
the bytes of its own keys. A label at the segment's end repeats that in outline. A block has a checksum for every 16 KiB, in a table just before its Parquet
footer, and the catalog holds the checksum of that table. A label beside the table repeats what the catalog says of the block. An index of trace ids has checksums of its
own too, so that a few kilobytes of it can be read alone.

A lane that is on the roll, or that the node has heard of, counts too, though both its registrations have vanished, and the leader registers it again.

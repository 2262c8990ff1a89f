# Google Cloud Storage and Azure Blob Storage

Users of Mimir and Loki on those clouds could not move. Each backend is now seven requests behind one `cloudBucket`. It shares with S3 the meaning of errors,
the reading of replies, short pages, single deletions, the connections and the probe. **Only emulators have been run.**

## Which SDK

| `bin/pail` with | MB | |
|---|---|---|
| S3 alone | 68.2 | It builds from an empty cache in 102 s on two cores, and links in 3.3 s |
| `cloud.google.com/go/storage` 1.71 and no Azure | 98.2 | It raises 18 other modules |
| `google.golang.org/api/storage/v1` and azblob 1.8.4 | 81.2 | azblob has linked Apache Arrow since 1.8.1. `pail-lab` grew by 7.7 MB too |
| **`google.golang.org/api/storage/v1` and azblob 1.8.0** | 74.2 | 106 s and 3.9 s. Stripped, it grows from 47.8 to 52.2 MB. `pail-lab` grows by 1.4 MB |

Each time is one run. Google calls `storage/v1` deprecated in favour of the larger package, which is built on it, but still supports it. It makes one request for each call, which is what `Client` needs.
azblob 1.8.0 has an option `StartFrom` that neither of its pagers sends. The probe found that, and a policy of five lines now adds the parameter.

## What is assumed

| | Google | Azure |
|---|---|---|
| Create | `ifGenerationMatch=0`, or 412 | `If-None-Match: *`, or 409 `BlobAlreadyExists` or 412 |
| Replace | `ifGenerationMatch`, or 412 | `If-Match`, or 412 `ConditionNotMet` |
| Read if changed | `ifGenerationNotMatch`, or 304. The emulator ignores it, so Pail also compares | `If-None-Match`, or 304, which the SDK calls success |
| List after a key | `startOffset`, which includes the key | `startFrom`, which does too. A page may be short. Its ETags lack their quotes |
| Checksum | CRC-32C | MD5 |

The conditions, the listings and Google's consistency were checked against the vendors' pages and the SDKs' references. These rest on less:

- Google has no codes for an absent bucket, a wrong checksum or a busy key, so Pail goes by the messages. If those change, a listing tells an absent bucket from an absent object,
  a damaged put may fail and not be sent again, and a busy key slows the node's other puts.
- Google's reference says only that a conditional get of an absent object fails. So a 304 that names no generation is followed by a read of the object's first byte.
- An account with a hierarchical namespace is taken to list its folders, by which the probe refuses it. Azurite has none.

An ETag of these stores differs after each write, even of equal bytes, as S3's does under KMS. No caller relies on more, so the conformance tests ask for equal ETags only of the other stores.

## Uploads in parts at Google

Parts are sent out of order and hedged. A resumable upload takes them only in order, and the XML API's multipart upload is not in the SDK. So parts are objects, and are composed 32 at a time.
They lie under `probes/`, which the sweeper lists anyway. A folder of their own would have cost every store a listing, or these a lifecycle rule.

## One write a second to a key

Google answers more with 429. The copies of a commit share a key, so that would be common, and as `ErrSlowDown` it would narrow the window of all the node's puts.
So a create takes it for a conflict, and reads the key. Any other put is tried again alone.

## Under load

`pail-lab check --alerts` ran for 150 s on each emulator, from a build that was patched to take a URL: five nodes on two cores, 10 writes a second, kills of one and of all, pauses and joins.
Before fake-gcs-server stood a proxy that added 20 to 60 ms, stalled 1% of requests for 3 s, and refused every write within a second of the key's last.

| | Writes acknowledged | Reads answered | Nodes killed | Violations, and damage by `fsck` |
|---|---|---|---|---|
| fake-gcs-server | 1,974 | 9,157 | 15 | 0 |
| Azurite | 1,900 | 8,999 | 16 | 0 |

The proxy refused 1,117 puts for 1,437 commits, 20 for 100 checkpoints, and 4,841 for 1,221 records of rule groups, whose interval was one second.

A first build set Azure's `Content-MD5` through the context. The SDK adds such headers after it signs, so Azurite refused every put.
It also took any 404 from Google for an absent object. Behind a proxy that answered 404 by itself, a node then reported damage, and could have misjudged the end of a lane.
Now a 404 needs Google's header or wording.

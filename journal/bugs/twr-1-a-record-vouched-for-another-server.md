# TWR-1: the record of a probe vouched for another server at the same address

Status: fixed

**Found by** a model that tested the shared probe on real nodes.

**How it showed.** Within ten minutes of a probe, another server was put behind the same address. A new node then served on one that lets two racing writes both win, and on one whose listings are late. It had refused both before.
On one that checks MD5 and ignores CRC-32C, a write that was damaged on its way was acknowledged and lost.

**Cause.** A node that found the record tried each condition without a race, listed nothing, and adopted what another had learnt of checksums and of `If-Match` on an absent key.

**Fix.** Every node tries all that a commit relies on, by the same code as the whole probe. The record spares it only the order of listings, multipart uploads and deletions.

**Tests.** `TestAnEndpointThatWouldNowLoseDataIsRefusedDespiteItsRecord`, `TestARecordDoesNotVouchForTheChecksumsOfAnotherServer` and `TestARecordDoesNotVouchForHowAnotherServerTreatsAnAbsentKey`.

**Cost.** Such a start makes 20 requests in place of 8.

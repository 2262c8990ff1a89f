# W3, team-3: a deletion drops later rows, and their sender is not told

Status: fixed

**Found by** a reading of the journal and the manual. A model that ran a store for several teams found team-3.

**How it showed.** A line that a standing deletion covers got 204 and a token, and no read showed it. Series that a deletion dropped still filled the tenant's series limit, so another service's new pod was refused.

**Cause.** Only scans and purges knew of deletions.

**Fix.** The decoders reject the covered rows, before any limit is charged, and the rest of the write is stored. An ingester that has not read the deletion yet still says nothing. That is the 3 s for which `pail delete --apply` waits, or longer if it cannot read the bucket. See [the journal](../read-back-as-sent.md).

**Tests.** `TestRowsThatADeletionCoversAreRejectedUntilItIsLifted`, `TestSeriesThatADeletionCoversTakeNoPlaceUnderTheLimit` and `TestDeletionsAgreeWithANaiveModelOnEveryRoute` in lab/sim.
The older tests of what becomes of covered rows that are stored, such as those of a lift during a stall, now send them through an ingester that is unaware of the deletion. The scripts that showed operator-7 and guards-3 demand 204 for a covered row, so they can no longer set their scenes. `TestALiftShowsNoBufferedWriteFromBeforeIt` and `TestAScanPaysForTheDeletionsThatItCompiles` stand for them.

**Cost.** Senders of remote write and of Loki pushes log a 400. A write whose times and keys meet a deletion compiles its selector, within the write's memory. So on a small node, a large write can get 413 beside regular expressions of tens of MiB.

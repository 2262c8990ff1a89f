# drills-1: behind a link that cuts replies, repair gave up sound blocks

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A proxy cut each reply at 256 KiB, and gave its own `Content-Length`. `pail doctor` passed, and `pail repair --apply` dropped a sound block.

**Cause.** Three equal replies put the blame on the object, and replies that are cut at a limit are equal. Nothing held a body against its `Content-Range`.

**Fix.** A range with fewer bytes than the stated size allows is a spoilt reply. Before a whole object is blamed, a get of the next byte must show that it ends there. `pail doctor` reads its large objects back.

**Test.** `TestAReplyWithLessThanItsRangeIsAFailedRequest`, `TestAWholeObjectIsNotBlamedForRepliesThatAreCutAlike` and `TestALinkThatCutsLargeRepliesIsUnfit`.

**Cost.** One more get for each read of a damaged small object. `pail doctor` downloads 12 MiB.

**Limit.** A link that also misstates the object's size still looks like damage.

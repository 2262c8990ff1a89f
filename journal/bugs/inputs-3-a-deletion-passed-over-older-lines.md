# inputs-3: a deletion by a name in another script passed over lines from before the upgrade

Status: limit

**Found by** a model that tested [names in other scripts](../read-back-as-sent.md) across an upgrade. That fix caused it.

**How it showed.** 9c8b5b76 stored lines with `имя="ivan"`. After the upgrade, a deletion by that filter was reported as gone, and they all stayed.
If a shipper had sent them again in other batches, the filter found three lines, and those three still showed after the deletion. That broke P160.

**Cause.** Older lines have only the cleaned name, `___`.

**Why no fix is possible.** `код` is cleaned to the same name, so nothing says which attribute an older line had.

**What Pail does.** A deletion or a preview that reads such a name, or one that begins with `pail_base64`, is refused unless it starts after the upgrade. The message gives that time. Earlier lines are deleted by the cleaned name, which all lines have.
A query by the readable name finds only lines that were sent since the upgrade.

**Test.** `TestADeletionByANameThatOlderLinesLackMustStartAfterTheUpgrade` in lab/sim.

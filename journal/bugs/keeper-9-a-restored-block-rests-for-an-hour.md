# keeper-9: a block that is put back holds a deletion up for an hour

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** fsck passed, and yet `pail delete --list` and `pail_damaged_blocks` still counted the block.

**Cause.** A merge left a damaged block alone for an hour.

**Fix.** The block is read again each minute, by itself.

**Test.** lab/sim: `TestABlockThatIsPutBackIsSoonPurged`.

**Cost.** Until it is repaired, a corrupt block is read each minute, as far as the damage.

# lifts-4: 872a33df takes the retention's longer mark for an absent one

Status: fixed

**Found by** a model that tested the fix of [BUC-16](buc-16-a-repair-left-no-retention-mark.md).

**How it showed.** An old node believed a checkpoint that was put back, and expired rows by it.

**Cause.** That fix added two fields to the object `retention`.

**Fix.** They are in an object of their own, which counts only beside a mark of its version.

**Test.** `TestTheMarkOfTheRetentionHoldsOnlyItsVersion`.

**Cost.** One more get when a node starts, if the retention was ever set.

# audit-3: a missing segment held up no lift, and its deleted rows came back with it

Status: fixed

**Found by** a model that checked clients' requests against the promises.

**How it showed.** The deletion was called gone, and was lifted. The segment was put back as the runbook says, and the deleted line showed.

**Cause.** Only the objects in a listing were counted.

**Fix.** Holes count too, as do earlier commits that are not in blocks yet, and live blocks that the listing lacks.

**Test.** `TestAMissingObjectHoldsUpADeletionUntilItIsBack`.

**Cost.** Before it says that the bytes have left, a node reads one record of each lane that has commits to flush.

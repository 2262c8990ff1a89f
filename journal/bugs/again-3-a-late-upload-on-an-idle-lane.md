# again-3: an upload that lands late on an idle lane holds up every wait

Status: fixed

**Found by** a model that tested the fixes to restore, repair and deletion.

**How it showed.** A spare lane's upload landed 25 s late, and `--wait` had not ended after 135 s.

**Cause.** Its writer had it deleted before it landed. It becomes garbage only once its lane commits or closes.

**Fix.** The sweeper fences a lane that has a segment over a minute old, and no record since. The leader's next survey reads that lane from the bucket, whatever its writer says, and so closes it. A fence is safe at any time.
A new deletion also ends the sweeper's rest, in which it lists only every ten minutes.

**Test.** lab/sim: `TestALateUploadOnAnIdleLaneHoldsUpNoDeletion`, which was marked.

**Cost.** The writer opens another lane.

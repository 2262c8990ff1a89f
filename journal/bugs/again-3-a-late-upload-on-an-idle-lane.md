# again-3: an upload that lands late on an idle lane holds up every wait

Status: open

**Found by** a model that tested the fixes to restore, repair and deletion.

**How it showed.** A spare lane's upload landed 25 s late, and `--wait` had not ended after 135 s.

**Cause.** Its writer had it deleted before it landed. It becomes garbage only once its lane commits or closes.

**Fix.** None was tried. A restart of that ingester closes the lane.

**Test.** `TestBugALateUploadOnAnIdleLaneHoldsUpNoDeletion` is marked.

**Cost.** None.

# fifth-1: a live tail repeated the lines of a write that was sent again after a lift

Status: fixed

**Found by** a model that tested format 5.

**How it showed.** A write's last line was deleted, the deletion was lifted, and the write was sent again. A tail then sent the write's other lines a second time, against P50.

**Cause.** The fix of [W4](w4-a-deletion-of-lines-cannot-be-lifted.md). A tail looks for a retry's first copy where the retry ends. It allowed for a copy that a purge had shortened only while a deletion stood, since none could be lifted before.

**Fix.** It also allows for one after any lift of logs.

**Test.** lab/sim `TestALiveTailSendsOnlyTheLinesThatAreBackWhenAWriteIsSentAgainAfterALift`.

**Cost.** After a lift, tails search 30 s more of the blocks' indexes at each step. For the lines that are back, see [fifth-3](fifth-3-a-tail-skips-lines-that-are-back.md).

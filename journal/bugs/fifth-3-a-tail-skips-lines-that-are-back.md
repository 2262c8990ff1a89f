# fifth-3: a live tail does not send the lines that a retry brings back after a lift

Status: open

**Found by** a model that tested format 5.

**How it shows.** A write loses some of its lines to a deletion, and the deletion is lifted. A tail is opened, and the same write is sent again. Queries show the lines again, but the tail does not send them, against P50.
A tail that was open for the first write has sent them once already. A write that had lost all its lines is sent as a new one.

**Cause.** The fix of [W4](w4-a-deletion-of-lines-cannot-be-lifted.md) made this possible. A tail sends each group of lines once, and takes the whole copy for a retry of the purged one.

**Why it was left.** The tail could send the difference of the two copies while both exist. But a merge keeps only the whole one, with the commits of both, so a tail that is behind would need to know which commit brought each line.
Clients that resume also leave out a group that they have had. Both the blocks and that protocol would have to change.

**A trial** of a fix [awaits a tester](../trials-not-in-the-product.md#a-tail-after-a-lift).

**Test.** lab/sim `TestBugALiveTailSendsALineThatIsBackAfterALift` is marked.

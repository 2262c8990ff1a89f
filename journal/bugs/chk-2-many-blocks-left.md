# CHK-2: one run left more blocks in the bucket than the witness allows

Status: fixed

**Found by** the outside check of the promises, with seed 221 at 520ba3b.

**How it showed.** The witness took P14 to hold if under half of the blocks that were ever written were left after a run. With the seed 221 at 520ba3b, 650 of 1,169 were left, 45 s after the last fault.

**Cause.** The check was wrong. It counted the blocks that were merged away in the last 45 s, which P56 says must stay. The same run was made twice more.
At c82c954 the bucket was counted every 14 s. After the last fault the live blocks stayed between 359 and 392, about 25 for each of 15 shards, while the bucket held between 522 and 726 as merges and sweeps took turns.
At 004ea47, 654 of 1,382 were left, 385 of them live. Every block that was garbage when the faults ended had gone 59 s later.
So about 650 is what that cluster holds at any time, and the check failed if a run had written under twice as many. With a flush every 30 s, that takes about seven minutes.
The first run kept no count of its live blocks, so this is shown only for the two that repeat it.

**Fix.** The witness holds the live blocks to the same half, at the same moment (P14). It also follows each block that is not live when the faults end, and every one must be deleted within 2 minutes (P61).
The old check let any garbage stay for ever, if there was little enough. Segments and records are checked as before.

**Test.** The witness, in lab/witness/garbage.go. Pail was not changed.

**Cost.** A run can take up to a minute longer.

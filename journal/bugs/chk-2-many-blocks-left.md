# CHK-2: one run left more blocks in the bucket than the witness allows

Status: unexplained

The witness takes P14 to hold if under half of the blocks that were ever written are left after a run. With the seed 221 at 520ba3b, 650 of 1,169 were left, 45 s after the last fault.
[docs/promises.md](../../docs/promises.md#after-the-fixes) has its flags. Nothing was lost, no merge logged a failure, and `pail fsck` passed.

That run had three nodes, flushed every 30 s, and had faults for nearly all of its seven minutes. So merges may just have had too little time. Blocks are now also kept for longer while a scan is under way.
Neither was shown to be the cause. The run was not repeated, nor made with 6aee70d. The other runs of five minutes or more passed this check, seed 10 among them, which has the same nodes and interval.

# K62: a flush of a backlog went on after another had won, and all its parts were rejected

Status: fixed

**Found by** a run of the whole fleet, and then by a model that read the code of recovery.

**How it showed.** After a restart on an aged store, many flushes were rejected for not starting at the watermark. So were 30 when twenty nodes on one machine worked off a backlog of ten minutes.

**Cause.** A backlog is flushed in parts, and each begins where the last ended, with no wait for verdicts. If the other owner's part had won with another end, the rest were still made, up to the newest epoch.

**Fix.** The flush stops once the watermark is where none of its parts begins, and starts again from there.

**Test.** internal/compact: `TestAFlushOfManyPartsStartsAgainWhenAnothersHasWon`. Without the fix 21 parts are rejected, and with it one.

**Cost.** None is known. In the fleet's run one shard was also never flushed. That has not been seen on one machine, and it is not shown that this was its cause.

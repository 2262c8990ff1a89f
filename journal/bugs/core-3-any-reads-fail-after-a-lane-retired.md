# core-3: in an outage, `any` reads fail if a lane has lately retired

Status: fixed

**Found by** a model that tested the core.

**How it showed.** An ingester had been replaced a minute before, and a replica lacked one commit when the bucket went down. An `any` read got 503 after 30 s, and so did one with a token of the old ingester.

**Cause.** The read falls back to what the replica has, which names no retired lane. That was held against an epoch and a token that still named it.

**Fix.** Both comparisons pass over a lane that retired below the snapshot's floor, since all its commits are in the snapshot.

**Test.** lab/sim: `TestAnAnyReadIsAnsweredInAnOutageAfterALaneHasRetired`.

**Cost.** None.

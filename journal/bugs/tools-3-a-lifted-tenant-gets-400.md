# tools-3: after a tenant's deletion is lifted, a node with an old checkpoint answers its writes with 400

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** An ingester had lost the bucket when `pail delete --lift` returned. It went on telling senders that the tenant was deleted, so they dropped their rows.

**Cause.** The refusal went by the node's checkpoint, however old.

**Fix.** Before it refuses, a node reads the checkpoint if it has not in the last 10 s, which a lift waits out. If it cannot, the write gets 503.

**Test.** lab/sim: `TestANodeThatCannotKnowOfALiftDoesNotRefuseTheTenantForGood`.

**Cost.** At most one more get in 10 s on a node that a deleted tenant writes to.

# team-6: a repair named tenants that never wrote as the owners of a lost block

Status: limit

**Found by** a model that tested a store with many tenants.

**How it showed.** A credential listed 100 tenants, of which one wrote. After its block was removed, the plan said `tenants a b c`.

**Cause.** The catalog keeps a filter of 64 bits for a block's tenants. Repair tries on it every name that it knows, and among 100 names most share their bit with another.

**Change.** Names that share a bit are now printed as `perhaps of a or b, which the catalog cannot tell apart`, and are listed in `indistinct_tenants` of the JSON.

**Why it is a limit.** Once the block is gone, nothing in the bucket says which of them wrote it. To keep the names would add them to every block's entry in the checkpoint, which each node holds.

**Test.** internal/repair: `TestARepairCallsNoTenantAnOwnerThatItCannotTellFromAnother`.

**Cost.** None.

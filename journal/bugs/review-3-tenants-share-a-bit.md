# review-3: one tenant in 64 is taken to own another's blocks

Status: open

**Found by** a model that reviewed the code.

**How it showed.** A block of one tenant was missing, and a tenant without rows got 500.

**Cause.** The catalog has one bit of 64 for each of a block's tenants.

**Fix.** None was tried. Exact names need a new format of the catalog.

**Test.** `TestBugAMissingBlockFailsNoReadOfATenantThatSharesOnlyItsBit` is marked.

**Cost.** None.

# review-3: one tenant in 64 is taken to own another's blocks

Status: open

**Found by** a model that reviewed the code.

**How it showed.** A block of one tenant was missing, and a tenant without rows got 500.

**Cause.** The catalog has one bit of 64 for each of a block's tenants.

**Why no fix is possible.** Not within format 4. In one history the lost block has only the other tenant's rows. In the other it also has one of this tenant, whose key and time lie between theirs. The catalog says the same of both, but for a checksum.
A read needs the block in the second, and must fail (P46). A new format could name a block's tenants, for the blocks from then on. That was not built.

**Test.** `TestBugAMissingBlockFailsNoReadOfATenantThatSharesOnlyItsBit` is marked.

**Cost.** None.

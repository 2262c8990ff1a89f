# review-3: one tenant in 64 is taken to own another's blocks

Status: open

**Found by** a model that reviewed the code.

**How it showed.** A block of one tenant was missing, and a tenant without rows got 500.

**Cause.** The catalog has one bit of 64 for each of a block's tenants.

**Attempt.** A block of one tenant had a hash of that tenant's name at the end of its note in the catalog, and a scan left out the blocks of others. That took 25 lines, for all three signals, and the marked test passed.
It is defeated by 872a33df, which reads the same catalog during an upgrade. On a store with one such block of each signal:

- Its read of the trace got 500, since it refuses a note with more bytes than it knows.
- Its `pail fsck` called the blocks of spans and of metrics damaged.
- Its `pail repair` planned to drop the block of spans.

Only the note of a log block can grow. To mend logs alone was not kept: it would add a way to skip a block, and leave the other signals, holes and blocks of several tenants as they are.
So a fix for new blocks is possible, but takes a new format. The blocks that are stored already cannot be mended once they are lost: the catalog says the same, but for a checksum, of one that has only the other tenant's rows and one that has a row of this tenant too.

**Test.** `TestBugAMissingBlockFailsNoReadOfATenantThatSharesOnlyItsBit` is marked.

**Cost.** None.

# ALE-7: the links between rules were in no budget

Status: fixed

**Found by** whom was not recorded.

**How it showed.** A file of 10 KB, whose 450 rules each read what all the others write, took 11 MB of every query node. With 20 such tenants a node held 223 MB and had charged 6.

**Cause.** A rule keeps a list of the rules whose series it reads, up to 200,000 pairs for a tenant, and nothing paid for those.

**Fix.** The pairs are counted when a shelf is read, and charged with its parsed files. If they do not fit, the earlier texts go first, and then the files with the most fail, and show as failing.

**Tests.** `TestTheLinksBetweenRulesArePaidFor`, which failed before the fix, and `TestOnlyTheFileWhoseLinksHaveNoRoomFails`.

**Cost.** The search for the pairs is made twice for each change of a tenant's rules. A small node can refuse a file that it took before.

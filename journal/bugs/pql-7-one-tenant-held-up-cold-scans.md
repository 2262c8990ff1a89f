# PQL-7: while a cache warmed, one tenant's slow scan held up those of all others

Status: fixed

**Found by** a test that held a scan of a warming shard.

**How it showed.** In a test, a scan of a warming shard was held in a read. Another tenant's scans did not start until it ended or the cache was loaded. A costly regular expression holds a scan likewise.

**Cause.** One scan on a node could read the blocks that are about to be cached, whoever it belonged to.

**Fix.** Two may, but only one of each tenant.

**Test.** `TestWhileACacheWarmsOneTenantsScansDoNotHoldUpAnothers`, which was seen to fail without the fix.

**Cost.** With several tenants, the warming shares the cores with two scans instead of one. Two tenants with slow scans still make a third wait, at most until its series are loaded.

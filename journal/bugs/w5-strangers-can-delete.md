# W5: anyone who reached an open store could delete any tenant

Status: fixed

**Found by** a reading of the journal and the manual.

**How it showed.** A node with `--insecure` took a deletion of a whole tenant from any machine.

**Cause.** Without authentication every caller has every right.

**Fix.** Without authentication, a node that listens beyond loopback, or is called by another site's name, answers 403 to deletions and lifts, and says how to get a credential.

**Test.** `TestAnOpenStoreBeyondLoopbackTakesNoDeletion`.

**Cost.** Such a store must turn authentication on before it can delete.

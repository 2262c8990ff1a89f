# ALE-12: a tenant at its limit could be refused the deletion of a file

Status: fixed

**Found by** whom was not recorded.

**How it showed.** Within 10 KB of its 64 MiB, a tenant could not delete a file with a long name and a hundred small groups.

**Cause.** What is kept of a deleted group counts towards the limit, and has the file's name.

**Fix.** A change that only deletes is never refused for size.

**Tests.** `TestATenantAtItsLimitCanDeleteAnyFile`, which failed before.

**Cost.** A shelf can pass 64 MiB by the file names of its 10,000 deleted groups.

# tools-1: a restore to before the first credential opens the store beside running nodes

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A snapshot from when the store had a limit and no credential was put back under a running node. A client without a credential then read and deleted a tenant's rows.

**Cause.** A node kept the store shut only if `access` was absent. It adopted an older one that asks for no credentials.

**Fix.** A node takes any open policy for lost unless its version is above that of its own, and puts the mark back.

**Test.** internal/access: `TestARunningNodeKeepsAStoreShutThatWasPutBackToWhenItHadOnlyLimits`.

**Cost.** After such a restore the operator adds a credential, or runs `pail access off`.

# cluster-1: a credential with a new right makes nodes of 872a33df ignore revocations

Status: fixed

**Found by** a model that tried to break the fixes to the cluster.

**How it showed.** After `pail access add --rights monitor`, an old node went on taking a secret that was removed later, and did not start again.

**Cause.** The fix of K34 stored names of rights that the old build takes for damage.

**Fix.** Such credentials are stored in a list of their own, which that build passes over.

**Test.** internal/access: `TestTheListThatEveryBuildReadsNamesOnlyTheRightsThatAllKnow`.

**Cost.** An old node answers them with 401, and a change by the old `pail access` drops them.

# export-1: an export outlives its credential

Status: fixed

**Found by** a model that tested exports, on real processes.

**How it showed.** A slow export went on for 40 s after `pail access remove` had returned, and ended whole. It could have lasted for any time.
With `--keep-going` it could also take a newer snapshot, and so read rows that were written after its credential was revoked, narrowed or had expired.

**Cause.** A request's credential is checked once, which is enough for one that ends within two minutes.

**Fix.** An export checks it again before each page, as a live tail does. So a token that expires ends the export too, and a long one needs a credential that lasts.

**Test.** internal/node: `TestAnExportEndsOnceItsCredentialNoLongerAllowsItsRows`.

**Cost.** One check for each page.

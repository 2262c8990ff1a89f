# links-2: a gateway that caches only 404s passed the probe

Status: fixed

**Found by** a model that tested the first fix of [tally-6](tally-6-the-probe-passed-a-cache.md). 872a33df has it too.

**How it showed.** A gateway kept its 404s for a minute. Ten seconds after `pail access add` had returned, a read without a credential still got rows.

**Cause.** The probe never read its key while that was absent.

**Fix.** It does, as tally-6 describes.

**Test.** Those of tally-6.

**Cost.** As for tally-6.

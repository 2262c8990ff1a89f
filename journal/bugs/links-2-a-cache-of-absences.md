# links-2: a gateway that caches only 404s passes the probe

Status: partly fixed

**Found by** a model that tested the first fix of [tally-6](tally-6-the-probe-passed-a-cache.md). 872a33df has it too.

**How it shows.** A gateway kept its 404s for a minute. Ten seconds after `pail access add` had returned, a read without a credential still got rows.

**Cause.** The probe never reads its key while that is absent.

**Fix.** `pail doctor` does, and fails. A node still starts.

**Attempt.** That of tally-6, which failed for its one more GET at each node's start. This case needs a second.

**Test.** Those of tally-6.

**Cost.** As for tally-6.

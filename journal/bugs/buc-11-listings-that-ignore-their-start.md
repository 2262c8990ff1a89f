# BUC-11: a store whose listings ignore start-after passed the probe

Status: fixed

**Found by** whom was not recorded.

**How it showed.** The probe listed nothing, so it accepted a store that lists from the first key whatever it is told. No lane can be fenced there, and a listing of over 1,000 keys never ends.

**Cause.** Neither the probe nor docs/bucket.md asked for ordered listings with `start-after`, which S3 Express One Zone lacks.

**Fix.** The probe lists what follows its own key. A node does not start if that is refused, or shows the key itself. docs/bucket.md names the requirement.

**Test.** internal/store/bucket: TestProbeRefusesAStoreWhoseListingsDoNotStartWhereTheyShould, which failed without the fix. Nothing ran on S3 Express itself.

**Cost.** One LIST at start, beside the probe's last puts.

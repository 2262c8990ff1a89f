# lines-1: a push without times counts twice across the upgrade if some of its labels clash

Status: fixed

**Found by** a model that tested the fixes of logs and traces.

**How it showed.** A keyed push without times had a plain stream, and one with `a.b` and `a_b`. 872a33df stored the plain line, and the retry stored it again.

**Cause.** The fix of [clients-13](clients-13-labels-that-clash.md) kept the clashing rows out of the others' id, but not out of their stamp.

**Fix.** The other rows get the stamp, the serials and the times that they would have alone.

**Test.** `TestAnAnnexChangesNeitherTheStampNorTheSerialsOfTheOtherLines` in internal/logs.

**Cost.** None.

# clients-12: a killed import resumes past refused rows

Status: fixed

**Found by** a model that tested the clients and connectors. Run again from its bar's time, the import exited 0 with 50 of 100 samples stored.

**Cause.** The bar moved past a window whose rows were refused, and the refusal was reported only at the end.

**Fix.** The bar's time stays at the first such window.

**Test.** `TestProgressStaysBeforeRowsThatWereRefused`.

**Cost.** The second run repeats more.

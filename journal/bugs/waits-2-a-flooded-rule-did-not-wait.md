# waits-2: a rule with too many alerts left out the evaluations of an outage

Status: fixed

**Found by** a model that tested the fixes to rules.

**How it showed.** Of 20 short alerts after an outage, such a rule sent 10.

**Cause.** It reported only its limit, and not that it had to wait for senders. So the evaluation was not owed.

**Fix.** It reports the wait, and any other failure that may pass.

**Test.** `TestARuleWithTooManyAlertsOwesWhatItWaitsFor`.

**Cost.** None.

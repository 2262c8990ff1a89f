# alerts-6: after an outage a pending alert lost its timer, and a second restart paged falsely

Status: fixed

**Found by** a model that tested the fixes to rules.

**How it showed.** One sender retried before another, whose alert then began anew. A restart 8 s after the first ended the wait. The first fix of [rules-5](rules-5-an-outage-paged-for-rows-on-their-way.md) missed both.

**Cause.** A rule that went on during the wait kept only its firing alerts. The wait was only in memory.

**Fix.** Such a rule goes on past a missing alert only to fire another, and then keeps all as they are. The state holds what is left of the wait.

**Test.** `TestTheWaitForSendersOutlastsARestartAndKeepsTheirTimers`.

**Cost.** One more field in the state.

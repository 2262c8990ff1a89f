# REA-10: an `any` search of traces also stated the age of an attempt that had failed

Status: fixed

**Found by** seed 1203888 of the simulation, at e44b1a9, as `stale-any`.

**How it showed.** The reply's first warning said 2.27 s, and the answer lacked a write of 3.4 s ago.

**Cause.** A search that is too large is asked again in another form. Each attempt added its warning. The first had failed, and the second fell back further, as its own warning rightly said: 4.7 s.

**Fix.** A read that fails adds no warning to the headers.

**Test.** api `TestAReplyHasOnlyTheWarningOfTheReadThatAnsweredIt`, seen to fail without the fix. That seed passes at e44b1a9 with this fix alone.

**Cost.** None.

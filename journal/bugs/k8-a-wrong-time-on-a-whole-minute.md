# K8: a time that lacks a digit is stored in the 1970s if it falls on a whole minute

Status: open

**Found by** a reading of the journal and the manual.

**How it showed.** The row is acknowledged, and no query of the present finds it.

**Cause.** Real measurements of the 1970s have whole minutes, and are taken.

**Why no fix is possible.** These two histories send the same sample, with the time 179999940000 ms:

1. A sender drops the last digit of 1799999400000, which is 07:50 on 15 January 2027.
2. Someone imports a measurement of 07:59 on 15 September 1975.

P129 wants the first refused, and the manual promises that the second is taken. Pail takes both, since the row can still be read at the time that it states. Refusing both would make [W29](w29-a-valid-time-is-rejected.md) worse.

**Test.** `TestBugATimeThatLacksADigitIsRefusedOnAWholeMinuteToo` in lab/sim.

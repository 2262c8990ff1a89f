# keeper-3: an alert that fired under a fast clock was not resolved

Status: fixed

**Found by** a model that tested wrong clocks.

**How it showed.** After the clock was set back an hour, Pail went on repeating an alert that had ended.

**Cause.** An end is held from the time of the alert's receipt.

**Fix.** Each pass takes such times back to the present.

**Test.** `TestAClockThatIsSetBackHoldsNeitherRulesNorEnds`.

**Cost.** Such an alert's hold begins again.

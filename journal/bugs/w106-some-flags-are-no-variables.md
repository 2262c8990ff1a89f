# W106: `--apply`, and the flags that choose what to delete, are no variables

Status: limit

**Found by** a reading of the journal and the manual.

**How it shows.** `PAIL_APPLY=true pail repair` changes nothing, though P293 says that every flag is a variable.

**Cause.** They were left out on purpose.

**Why no fix is possible.** P66 says that a repair changes nothing without `--apply`, and the manual says the same of a deletion. With the variable set, a command without the flag would have to do both.

**Test.** `TestBugApplyIsAVariableToo` is marked.

**Cost.** None.

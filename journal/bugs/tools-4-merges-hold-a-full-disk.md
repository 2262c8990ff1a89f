# tools-4: a merge that did not fit held a directory's disk full

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** Writes got 503, and nothing expired for minutes.

**Cause.** The merge waited three minutes for room, and kept its parts meanwhile.

**Fix.** A directory denies a block at once if there is no room to store and join its parts. The merge is then put off for a minute.

**Test.** `TestABlockThatCouldNotBeJoinedIsDeniedAtOnce`.

**Cost.** None.

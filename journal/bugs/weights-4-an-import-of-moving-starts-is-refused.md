# weights-4: an import from another Pail stopped with 422 if start times moved

Status: fixed

**Found by** a model that tested the fixes to metrics. No release had it.

**How it showed.** 400 series whose start moved with each point passed the source's memory in a window of an hour. The message did not name `--window`.

**Cause.** Since the fix of [shippers-1](shippers-1-an-import-from-another-pail.md), the reply has a series for each start.

**Fix.** The import halves a window that its source refuses, down to a minute.

**Test.** `TestAnImportHalvesAWindowThatItsSourceRefuses`.

**Cost.** A read that is refused for another reason is asked about six times more.

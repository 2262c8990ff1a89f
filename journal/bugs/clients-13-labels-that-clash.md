# clients-13: Loki labels that clash once cleaned get their stream refused

Status: fixed

**Found by** a model that tested the clients.

**How it showed.** A stream with the labels `app.name` and `app_name` got 400, where the manual says that one becomes `app_name_2`.

**Cause.** Labels did not pass through the code that keeps such names apart in metadata.

**Fix.** They do now, and only a name that was sent twice is refused. An earlier release stored the other streams of such a push, so the rows that it rejected are left out of their id, and numbered from one of their own.

**Test.** `TestLabelsThatClashOnceCleanedAreKeptAndChangeNoOtherID` in internal/logs.

**Cost.** Such a push is hashed twice.

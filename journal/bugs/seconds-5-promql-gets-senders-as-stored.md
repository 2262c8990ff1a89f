# seconds-5: PromQL can ask for senders as they are stored

Status: fixed

**Found by** a model that tested the second fixes of metrics.

**How it shows.** `m{__as_sent__!="\xff"}` gets the labels that only an import should, with bytes that JSON does not allow. It shows nothing of another tenant.

**Cause.** The matcher by which remote read asks for that can be written with an escape. 872a33df had no such matcher.

**Fix.** Remote read asks by a bit of the selector that belongs to no label, so no query can spell it. A node of 872a33df ignores that bit, as it did the matcher.

**Test.** `TestNoMatcherOfPromQLGetsSendersAsTheyAreStored`.

**Cost.** None.

# weights-5: an import into a Pail of 872a33df doubled every OTLP sender

Status: fixed

**Found by** a model that tested the fixes to metrics. No release had it.

**How it showed.** A `sum` was 2 for 1 wherever the sender had also written to the target. The import exited 0.

**Cause.** That build stored the labels that [name a sender](shippers-1-an-import-from-another-pail.md) as ordinary ones.

**Fix.** Their names now begin with a byte that is not UTF-8. So each node of 872a33df rejects such a series, also amid an upgrade, and the import exits non-zero. Nor can they be the name of any stored label.

**Test.** `TestTheLabelsOfASenderAreNoneThatAnOlderBuildWouldStore`.

**Cost.** The old node's reason speaks of a malformed label.

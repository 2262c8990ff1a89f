# senders-9: an import from another Pail stores deltas as plain samples

Status: fixed

**Found by** a model that tested senders and connectors.

**How it showed.** The import exited 0. `increase` was 300 at the source, and 0 at the target.

**Cause.** Remote read has no place for a delta's interval.

**Fix.** The source names such a metric in a header. The import then stops before it stores any of that reply, and says what to do. A source of 872a33df or older sends no such header.
Importing running totals would have been wrong at the start of each window.

**Test.** `TestRemoteReadImportsNoDeltasAsPlainSamples`.

**Cost.** Deltas cannot be moved by an import.

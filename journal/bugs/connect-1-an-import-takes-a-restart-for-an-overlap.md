# connect-1: an import from another Pail took a clean restart for an overlap

Status: fixed

**Found by** a model that tested senders and connectors. 872a33df has it too.

**How it showed.** A process restarted cleanly, in a window in which two others had collided. At the target an `increase` was 0 for 600, and a `sum` 2 for 1.

**Cause.** The import wrote each sender without its start time, and with the staleness marker that the source had put at its successor's first point.

**Fix.** The import [copies what each sender sent](shippers-1-an-import-from-another-pail.md), in every window.

**Test.** `TestACopyOfWhatWasSentHasTheSameAnswers`.

**Cost.** See that page.

# connect-5: an import hid a live sample of colliding senders that had moved one by one

Status: fixed

**Found by** a model that tested senders and connectors.

**How it showed.** Two workers with one instance id were pointed at a new Pail minutes apart, and the old one was imported. Their `sum` was 1 for an interval, or 3 for some minutes.

**Cause.** The import stored the staleness marker that the source had made up where the first worker left it. And it gave the other worker no id in the next window.

**Fix.** The import [copies what each sender sent](shippers-1-an-import-from-another-pail.md), in every window.

**Test.** `TestACopyOfWhatWasSentHasTheSameAnswers`.

**Cost.** See that page.

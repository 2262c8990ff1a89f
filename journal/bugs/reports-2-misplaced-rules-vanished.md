# reports-2, senders-11: a file with a misplaced key, or with nothing in it, took rules away in silence

Status: fixed

**Found by** models that tested rule files.

**How it showed.** In a `PrometheusRule`, `rules` stood beside `groups`. It replaced the working file, and so did a file of no bytes.

**Cause.** Only `groups` was taken from a document for another system, before the strict parser saw it. An empty text is a valid file for Prometheus.

**Fix.** Loading refuses both (`checkWhole`). A stored file is read as before, and one that has only comments still loads.

**Test.** `TestFilesForOtherSystemsGiveTheSameGroups` and `TestAStoredFileWithAMisplacedKeyIsStillRead`.

**Cost.** A file is parsed once more when it is loaded. One with a key of its own beside `groups` must lose that.

# reports-10: a valid resource with an empty duration was refused

Status: fixed

**Found by** a model that tested rule files.

**How it showed.** A `PrometheusRule` with `for: ""` got "empty duration string".

**Cause.** The resource allows that, and Prometheus's parser does not.

**Fix.** Empty durations are dropped from resources.

**Test.** `TestFilesForOtherSystemsGiveTheSameGroups`.

**Cost.** An older node cannot read such a file, so load one only once the upgrade is over.

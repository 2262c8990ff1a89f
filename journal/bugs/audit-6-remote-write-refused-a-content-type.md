# audit-6: remote write got 415 under some content types

Status: fixed

**Found by** a model that tested the promises about requests. 872a33df has it too.

**How it showed.** A sound body got 415 under `text/plain`, or under curl's default type, though P320 says that the type does not matter.

**Cause.** The decoder wanted one of protobuf's media types.

**Fix.** Only a `proto=` that names another message is refused, as remote write 2.0 demands.

**Test.** internal/api/prom: `TestRemoteWriteIsReadWhateverItsMediaType`.

**Cost.** None.

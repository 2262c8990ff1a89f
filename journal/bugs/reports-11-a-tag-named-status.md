# reports-11: Tempo's search by tags cannot see attributes named status or kind

Status: fixed

**Found by** a model that tried what users of other databases have reported.

**How it showed.** `tags=status=declined` got 400 with an error about TraceQL, and `status=ok` missed the spans that had such an attribute.

**Cause.** Those names stood only for the intrinsics, and the value was put into a query as a bare word.

**Fix.** Such a name stands for the attribute too, in the search and in the older list of values. The intrinsic is asked only for a word that it can have, or for OTLP's number under `status.code`.

**Test.** internal/api/tempo/testdata/namesakes.test.

**Cost.** A search by `tags` for a status or a kind can skip less data.

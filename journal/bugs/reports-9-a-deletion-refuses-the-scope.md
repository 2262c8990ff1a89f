# reports-9: a series cannot be deleted by its otel_scope_name

Status: fixed

**Found by** a model that read other projects' reports.

**How it showed.** Two series differed only in that label, and a deletion of one got 400.

**Cause.** Deletions refused every hidden label.

**Fix.** A deletion chooses by the scope as a query does, whether that is an ordinary label or OTLP's. Matching only the ordinary label would have acknowledged a deletion that left OTLP's series. A matcher that an empty value passes is still refused, since an older node would take every series from OTLP for it.

**Test.** `TestADeletionChoosesAScopeAsAQueryDoes`.

**Cost.** Older nodes match only the ordinary label, so such a deletion must wait until all are upgraded.

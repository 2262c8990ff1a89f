# connect-3: an import from another Pail took a point's own `otel_scope_name` for its sender's

Status: fixed

**Found by** a model that tested senders and connectors. No release had it.

**How it showed.** Two series differed only in that attribute. At the target their `sum` was 1 for 2, or 4 where the sender had also written there.

**Cause.** The first fix of [shippers-1](shippers-1-an-import-from-another-pail.md) could not tell a stored label from one that is only shown.

**Fix.** The import [copies what each sender sent](shippers-1-an-import-from-another-pail.md), in every window.

**Test.** `TestACopyOfWhatWasSentHasTheSameAnswers`.

**Cost.** See that page.

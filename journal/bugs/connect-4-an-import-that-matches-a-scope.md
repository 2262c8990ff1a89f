# connect-4: an import that selects by `otel_scope_name` counted OTLP series twice

Status: fixed

**Found by** a model that tested senders and connectors. 872a33df has it too.

**How it showed.** With `--match '{otel_scope_name!="noisy"}'`, a `sum` was 2 for 1 wherever the sender had also written to the target.

**Cause.** The matcher made the source show that label, and the import stored it as an ordinary one.

**Fix.** The import [copies what each sender sent](shippers-1-an-import-from-another-pail.md), in every window.

**Test.** `TestAnImportFromAnotherPailSelectsByAScope` in cmd/pail.

**Cost.** See that page.

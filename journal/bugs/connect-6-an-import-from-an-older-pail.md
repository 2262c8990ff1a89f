# connect-6: an import from a Pail of 872a33df counted colliding senders twice

Status: fixed

**Found by** a model that tested senders and connectors. The import of 872a33df has it too.

**How it showed.** A `sum` was 4 for 2 wherever two colliding senders had also written to the target. The import exited 0.

**Cause.** That source does not know the matcher of [shippers-1](shippers-1-an-import-from-another-pail.md), so the id that it shows was stored as an ordinary label.

**Fix.** The import names `otel_sender_id`, so such a source shows it on every series from OTLP. The import stops at the first, and says to upgrade the source. That also covers its deltas, of which it does not tell.

**Test.** `TestAnImportStopsAtSendersThatAnOlderPailOnlyShows`.

**Cost.** OTLP series cannot be imported from 872a33df.

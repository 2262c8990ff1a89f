# DOC-6: the guides' queries found nothing in the demo

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

The examples of docs/logs.md, metrics.md, grafana.md and web.md asked for the service `checkout`. The demo of `make dev` calls it `checkout-api`.

They now ask for that. The queries of logs.md and metrics.md were run against the demo, and each returned rows.
`TestTheGuidesAskForServicesOfTheDemo` runs the demo, and fails if a guide's first example names a service that it lacks.

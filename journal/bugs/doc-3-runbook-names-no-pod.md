# DOC-3: the runbook named a pod that does not exist

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

PailPanic said `kubectl logs pail-query-0`. The manifests make Deployments, whose pods have random names.

It now selects all of Pail's pods by their label, since an ingester can panic too. `--tail -1` is needed, because with a selector kubectl shows only ten lines of each.
`TestTheRunbookFindsPodsByALabelOfTheManifests` holds the selector to the manifests. The command has not been run on Kubernetes.

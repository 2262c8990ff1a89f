# A base: docs/operating.md has the overlay that names your bucket and image.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization

resources:
  - account.yaml
  - ingest.yaml
  - query.yaml

labels:
  - pairs: {app.kubernetes.io/name: pail}
    includeSelectors: true

# Every flag of `pail serve` is a variable. A change here replaces the pods.
# The base leaves off PAIL_ALERTMANAGER, PAIL_TLS_CERT and PAIL_TLS_KEY, which need your own addresses and certificate, and
# PAIL_INSECURE. cmd/pail/serve.go says what each gains and when to set it, and names its journal entry.
configMapGenerator:
  - name: pail
    literals:
      - PAIL_LISTEN=:9400
      - PAIL_LOG_FORMAT=json

patches:
  - path: pod.yaml
    target: {kind: Deployment}

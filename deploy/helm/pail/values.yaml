# Required: s3://name/prefix?region=REGION, or another URL of docs/bucket.md. Try it first with `pail doctor`.
bucket: ""
# A Secret with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, if the service account has no role.
bucketSecret: ""

# Required: an image that was built from deploy/Dockerfile.
image:
  repository: ""
  tag: ""
  pullSecrets: []

serviceAccount:
  # Bind the bucket's role here, as with eks.amazonaws.com/role-arn. Pail never calls the Kubernetes API.
  annotations: {}

# TLS for clients. Between nodes it is always on, with a key from the bucket.
tls:
  # Turn it off only if a mesh or a proxy ends TLS. Credentials otherwise cross the network in the clear.
  enabled: true
  # A Secret with tls.crt and tls.key. Without one, the chart makes an authority and a certificate, and keeps them through upgrades.
  # Name one if you use `helm template` or Argo CD, which would make new ones each time.
  existingSecret: ""

# The URL of each Alertmanager. Without any, rules are evaluated but nobody is told.
alertmanagers: []

# Before Kubernetes 1.35 a pod cannot learn its zone. There, list your zones, and each gets Deployments of its own.
zones: []

# Set this if the pods' addresses are IPv6.
ipv6: false

# A node is told to use nine tenths of its memory limit. Set no CPU limit, which would add pauses to every latency.
# If maxReplicas is above replicas, an autoscaler follows CPU between the two. It needs the metrics API.
ingest:
  replicas: 3
  maxReplicas: 48
  maxUnavailable: 25%
  resources:
    requests: {cpu: 500m}
    limits: {memory: 1Gi}
  nodeSelector: {}
  tolerations: []
query:
  replicas: 3
  maxReplicas: 24
  # A shard has two owners.
  maxUnavailable: 1
  resources:
    requests: {cpu: "2"}
    limits: {memory: 8Gi}
  nodeSelector: {}
  tolerations: []

# More for every pod. Each flag of `pail serve` is a variable, as in {PAIL_FLUSH_INTERVAL: 200ms}.
env: {}
podAnnotations: {}
# Azure's workload identity needs {azure.workload.identity/use: true}.
podLabels: {}
volumes: []
volumeMounts: []

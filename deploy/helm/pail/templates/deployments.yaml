{{- $zones := .Values.zones | default (list "") }}
{{- range $role := list "ingest" "query" }}
{{- range $zone := $zones }}
{{- $own := get $.Values $role }}
{{- $pods := dict "root" $ "role" $role "zone" $zone }}
{{- $name := list $.Release.Name $role (lower $zone | replace "_" "-") | compact | join "-" }}
{{- $least := divf $own.replicas (len $zones) | ceil | int }}
{{- $most := divf $own.maxReplicas (len $zones) | ceil | int }}
{{- $autoscaled := and (gt $least 0) (gt $most $least) }}
{{- $query := eq $role "query" }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
  labels: {{- include "pail.selector" $pods | nindent 4 }}
spec:
  {{- if not $autoscaled }}
  replicas: {{ $least }}
  {{- end }}
  # Lets shards settle on a new pod before an old one goes.
  minReadySeconds: 10
  strategy:
    rollingUpdate: {maxSurge: {{ ternary "1" "25%" $query }}, maxUnavailable: 0}
  selector:
    matchLabels: {{- include "pail.selector" $pods | nindent 6 }}
  template:
    metadata:
      labels: {{- include "pail.selector" $pods | nindent 8 }}
        {{- range $label, $value := $.Values.podLabels }}
        {{ quote $label }}: {{ include "pail.text" $value }}
        {{- end }}
      {{- with $.Values.podAnnotations }}
      annotations: {{ include "pail.texts" . }}
      {{- end }}
    spec: {{- include "pail.pod" $pods | nindent 6 }}
{{- if $autoscaled }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ $name }}
  labels: {{- include "pail.selector" $pods | nindent 4 }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: {{ $name }}}
  minReplicas: {{ $least }}
  maxReplicas: {{ $most }}
  metrics:
    - type: Resource
      resource:
        name: cpu
        target: {type: Utilization, averageUtilization: 60}
  behavior:
    # An ingester holds nothing for long, so it may go soon. The others must load a query node's shards.
    scaleDown:
      stabilizationWindowSeconds: {{ ternary 1800 300 $query }}
      policies:
        - {type: Pods, value: 1, periodSeconds: {{ ternary 300 60 $query }}}
{{- end }}
{{- end }}
{{- end }}

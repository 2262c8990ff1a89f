# Alerts on one Pail store, scraped as job="pail". Load them into a Prometheus
# that does not depend on that store. docs/runbook.md has an entry for each.
groups:
  - name: pail-nodes
    rules:
      - alert: PailRoleMissing
        expr: max by (role) (pail_members{job="pail"}) == 0 or absent(pail_members{job="pail"})
        for: 2m
        labels: {severity: page}
        annotations:
          summary: 'Pail has no {{ or $labels.role "reachable" }} node.'
      - alert: PailNodeDown
        expr: up{job="pail"} == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."
      - alert: PailTailMemoryShort
        expr: max_over_time(pail_tail_fullness{job="pail"}[10m]) > 0.75
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "One signal's tails on {{ $labels.instance }} reach {{ $value | humanizePercentage }} of their room."

  - name: pail-requests
    rules:
      - alert: PailSlowAcknowledgements
        expr: |
          histogram_quantile(0.99, sum by (le) (
            rate(pail_request_duration_seconds_bucket{job="pail", needs="write", status=~"2.."}[5m]))) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "One write in a hundred takes over {{ $value | humanizeDuration }}."
      - alert: PailSeriesNearLimit
        expr: max by (tenant) (pail_tenant_series{job="pail"} / pail_tenant_series_limit{job="pail"}) > 0.8
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Tenant {{ $labels.tenant }} uses {{ $value | humanizePercentage }} of its series limit."
      - alert: PailRateNearLimit
        expr: sum by (tenant) (rate(pail_tenant_rate_used_seconds_total{job="pail"}[5m])) > 0.8
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Tenant {{ $labels.tenant }} uses {{ $value | humanizePercentage }} of its rate limit."
      - alert: PailSeriesRefused
        expr: sum by (tenant) (rate(pail_tenant_refused_rows_total{job="pail", limit="series"}[15m])) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Tenant {{ $labels.tenant }} is at its series limit, and loses {{ $value | humanize }} samples a second."
      - alert: PailRefusing
        expr: |
          sum by (needs) (rate(pail_request_duration_seconds_count{job="pail", needs=~"read|write", status=~"429|503"}[5m]))
            / sum by (needs) (rate(pail_request_duration_seconds_count{job="pail", needs=~"read|write"}[5m])) > 0.05
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Pail refuses {{ $value | humanizePercentage }} of {{ $labels.needs }}s."
      - alert: PailShortOfCores
        expr: sum by (instance) (rate(pail_wait_seconds_total{job="pail", reason=~"core_fresh|core_short_read"}[5m])) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "On {{ $labels.instance }}, {{ $value | humanize }} writes and short queries are waiting for a core on average."
      - alert: PailProofStale
        expr: pail_proof_age_seconds{job="pail"} > 10
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has had no proof of freshness for {{ $value | humanizeDuration }}, and refuses reads."

  - name: pail-store
    rules:
      # It must fire early: after 5 minutes without the bucket, nodes cannot check the scraper's credential.
      - alert: PailBucketFailing
        expr: |
          sum(rate(pail_bucket_failures_total{job="pail"}[2m]))
            / sum(rate(pail_bucket_requests_total{job="pail"}[2m])) > 0.05
          or 1 - sum(rate(pail_bucket_request_seconds_count{job="pail"}[2m]))
            / sum(rate(pail_bucket_requests_total{job="pail"}[2m])) > 0.75
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests to the bucket fail, or get no answer."
      - alert: PailAccessStale
        expr: max(pail_access_age_seconds{job="pail"}) > 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "A node has not read the credentials for {{ $value | humanizeDuration }}. After 5 minutes it refuses every request."
      - alert: PailDeletionsFailing
        expr: sum(increase(pail_bucket_undeleted_objects_total{job="pail"}[10m])) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The bucket does not delete Pail's garbage, and is growing."
      - alert: PailClockJumped
        expr: max(pail_unaccepted_clock_jump_seconds{job="pail"}) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The clocks have jumped by over a day, and rows are kept past their retention until that is accepted."
      - alert: PailCatalogDamaged
        expr: max(pail_catalog_damaged{job="pail"}) > 0
        labels: {severity: page}
        annotations:
          summary: "The checkpoint is missing, corrupt or an old one. Run pail repair."
      - alert: PailCheckpointStale
        expr: min(pail_checkpoint_age_seconds{job="pail"}) > 30
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The newest checkpoint is {{ $value | humanizeDuration }} old."
      - alert: PailCompactionBehind
        expr: max(pail_compaction_backlog_epochs{job="pail"}) > 300
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Compaction is {{ $value }} epochs behind. At 1,800, writes are refused."
      - alert: PailShardsUnserved
        expr: max by (signal) (pail_unserved_shards{job="pail"}) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "No node holds the tail of {{ $value }} shards of {{ $labels.signal }}."
      # The series for a status begins at 1, which increase cannot see. Hence the last term.
      - alert: PailDamage
        expr: |
          sum by (instance) (
            pail_damaged_blocks{job="pail"} > 0
            or pail_holes{job="pail"} > 0
            or increase(pail_request_duration_seconds_count{job="pail", status="500"}[15m]) > 0
            or (pail_request_duration_seconds_count{job="pail", status="500"}
              unless last_over_time(pail_request_duration_seconds_count{job="pail", status="500"}[1h] offset 15m)))
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has met a damaged or missing object."
      - alert: PailPanic
        expr: increase(pail_panics_total{job="pail"}[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has met a bug, which failed a request or a job."

  - name: pail-rules
    rules:
      - alert: PailRulesFailing
        expr: |
          sum(rate(pail_rules_failed_evaluations_total{job="pail"}[5m])) > 0
            or sum(pail_rules_failing{job="pail"}) > 0
            or sum(rate(pail_rules_failed_polls_total{job="pail"}[5m])) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Rules fail, or cannot be read."
      - alert: PailRulesLate
        expr: |
          histogram_quantile(0.99, sum by (le) (rate(pail_rules_delay_seconds_bucket{job="pail"}[5m]))) > 30
            or max(pail_rules_overdue_seconds{job="pail"}) > 30
            or time() - max(max_over_time(pail_rules_last_missed_timestamp_seconds{job="pail"}[30m])) < 1800
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "Rules are evaluated late, or have been left out."
      - alert: PailNotificationsFailing
        expr: sum(rate(pail_rules_failed_notifications_total{job="pail"}[5m])) > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "An Alertmanager does not take Pail's alerts."

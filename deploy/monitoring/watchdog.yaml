# An alert that always fires, for a dead man's switch. Load this file into Pail itself:
#   pail rules load --bucket URL watchdog.yaml
# Then route the alert to a service that pages when it stops coming. See docs/alerting.md.
groups:
  - name: pail-watchdog
    rules:
      - alert: PailWatchdog
        expr: vector(1)
        labels: {severity: none}
        annotations:
          summary: "Pail can send alerts. If this one stops, no other can be trusted to come."

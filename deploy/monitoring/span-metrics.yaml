# Span metrics and the service graph, under the names that Tempo's metrics generator gives them. Load this file into each tenant that wants them:
#   pail rules load --bucket URL --tenant NAME span-metrics.yaml
# docs/traces.md says what differs from Tempo. Either group works without the other.
#
# Dashboards expect counters, and TraceQL gives the spans of one interval. So each group works in four steps:
#
#   1. "first" counts an interval's spans when they are 30 s old.
#   2. "second" counts the same interval 15 minutes later, when the late spans have come.
#   3. "new" is the first count, plus what the second has found beyond the first of its interval. "evaluated" keeps
#      out the intervals from before this file was loaded.
#   4. Each counter starts at 0, and adds the previous "new" to itself. It ends 15 minutes after its last "new".
#
# The groups are aligned, so that renaming one, or the file, does not shift the intervals.
# To add a label, add its field to every "by" of the group. If you change the interval, change every 15s with it.
# Either edit miscounts some spans for the next 15 minutes, since "second" is then compared with a "first" of another shape.
# To avoid that, give "evaluated" a new name in the same edit, which only leaves out the late spans of that time.
groups:
  - name: span-metrics
    interval: 15s
    align_evaluation_time_on_interval: true
    rules:
      - record: spans:evaluated
        expr: vector(1)
      - record: spans:first
        labels: {part: bucket}
        expr: "{} | histogram_over_time(duration) by (resource.service.name, name, kind, status) offset 30s"
      - record: spans:second
        labels: {part: bucket}
        expr: "{} | histogram_over_time(duration) by (resource.service.name, name, kind, status) offset 15m30s"
      - record: spans:first
        labels: {part: sum}
        expr: "{} | sum_over_time(duration) by (resource.service.name, name, kind, status) offset 30s"
      - record: spans:second
        labels: {part: sum}
        expr: "{} | sum_over_time(duration) by (resource.service.name, name, kind, status) offset 15m30s"
      - record: spans:new
        expr: |
          sum without (late) (
            last_over_time(spans:first[15s])
            or label_replace(
              (clamp_min(last_over_time(spans:second[15s]) - last_over_time(spans:first[15s] offset 15m), 0) or last_over_time(spans:second[15s]))
                and on () last_over_time(spans:evaluated[15s] offset 15m),
              "late", "true", "", "")
          )
      - record: traces_spanmetrics_latency_bucket
        expr: |
          sum without (part) (traces_spanmetrics_latency_bucket or last_over_time(spans:new{part="bucket"}[15s] offset 15s) or 0 * spans:new{part="bucket"})
            and ignoring (part) present_over_time(spans:new{part="bucket"}[15m])
      - record: traces_spanmetrics_latency_sum
        expr: |
          sum without (part) (traces_spanmetrics_latency_sum or last_over_time(spans:new{part="sum"}[15s] offset 15s) or 0 * spans:new{part="sum"})
            and ignoring (part) present_over_time(spans:new{part="sum"}[15m])
      - record: traces_spanmetrics_latency_count
        expr: sum without (le) (traces_spanmetrics_latency_bucket{le="+Inf"})
      - record: traces_spanmetrics_calls_total
        expr: traces_spanmetrics_latency_count

  # A call is a server's or a consumer's span whose parent is a client's or a producer's. It has failed if either has.
  - name: service-graph
    interval: 15s
    align_evaluation_time_on_interval: true
    rules:
      - record: calls:evaluated
        expr: vector(1)
      - record: calls:first
        labels: {part: bucket}
        expr: |
          { kind = client || kind = producer } > { kind = server || kind = consumer }
            | histogram_over_time(duration) by (span:parentService, resource.service.name, kind) offset 30s
      - record: calls:second
        labels: {part: bucket}
        expr: |
          { kind = client || kind = producer } > { kind = server || kind = consumer }
            | histogram_over_time(duration) by (span:parentService, resource.service.name, kind) offset 15m30s
      - record: calls:first
        labels: {part: sum}
        expr: |
          { kind = client || kind = producer } > { kind = server || kind = consumer }
            | sum_over_time(duration) by (span:parentService, resource.service.name, kind) offset 30s
      - record: calls:second
        labels: {part: sum}
        expr: |
          { kind = client || kind = producer } > { kind = server || kind = consumer }
            | sum_over_time(duration) by (span:parentService, resource.service.name, kind) offset 15m30s
      - record: calls:first
        labels: {part: failed}
        expr: |
          ({ kind = client || kind = producer } > { (kind = server || kind = consumer) && status = error })
            || ({ (kind = client || kind = producer) && status = error } > { kind = server || kind = consumer })
            | count_over_time() by (span:parentService, resource.service.name, kind) offset 30s
      - record: calls:second
        labels: {part: failed}
        expr: |
          ({ kind = client || kind = producer } > { (kind = server || kind = consumer) && status = error })
            || ({ (kind = client || kind = producer) && status = error } > { kind = server || kind = consumer })
            | count_over_time() by (span:parentService, resource.service.name, kind) offset 15m30s
      - record: calls:new
        expr: |
          sum without (late, parent_service, service, span_kind) (label_replace(label_replace(label_replace(
            last_over_time(calls:first[15s])
            or label_replace(
              (clamp_min(last_over_time(calls:second[15s]) - last_over_time(calls:first[15s] offset 15m), 0) or last_over_time(calls:second[15s]))
                and on () last_over_time(calls:evaluated[15s] offset 15m),
              "late", "true", "", ""),
            "client", "$1", "parent_service", "(.*)"),
            "server", "$1", "service", "(.*)"),
            "connection_type", "messaging_system", "span_kind", "SPAN_KIND_CONSUMER"))
      - record: traces_service_graph_request_server_seconds_bucket
        expr: |
          sum without (part) (traces_service_graph_request_server_seconds_bucket or last_over_time(calls:new{part="bucket"}[15s] offset 15s) or 0 * calls:new{part="bucket"})
            and ignoring (part) present_over_time(calls:new{part="bucket"}[15m])
      - record: traces_service_graph_request_server_seconds_sum
        expr: |
          sum without (part) (traces_service_graph_request_server_seconds_sum or last_over_time(calls:new{part="sum"}[15s] offset 15s) or 0 * calls:new{part="sum"})
            and ignoring (part) present_over_time(calls:new{part="sum"}[15m])
      - record: traces_service_graph_request_failed_total
        expr: |
          sum without (part) (traces_service_graph_request_failed_total or last_over_time(calls:new{part="failed"}[15s] offset 15s) or 0 * calls:new{part="failed"})
            and ignoring (part) present_over_time(calls:new{part="failed"}[15m])
      - record: traces_service_graph_request_server_seconds_count
        expr: sum without (le) (traces_service_graph_request_server_seconds_bucket{le="+Inf"})
      - record: traces_service_graph_request_total
        expr: traces_service_graph_request_server_seconds_count

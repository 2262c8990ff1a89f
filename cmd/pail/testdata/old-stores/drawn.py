"""Draws requests of every protocol, with the names, values and repeats that a decoder has to decide about."""
import json, random, struct

NAMES = ["user", "a.b", "a_b", "1st", "level", "flags", "flags_2", "trace_id", "trace.id", "span_id", "event_name", "severity_text", "severity_number", "scope_name", "scope_version", "status", "é"]
TEXTS = ["a", "b", "17", "error", "", 'q"\\', "é\n"]
JSON = {"Content-Type": "application/json"}
PROTOBUF = {"Content-Type": "application/x-protobuf"}
SNAPPY = PROTOBUF | {"Content-Encoding": "snappy"}
SECOND = 10**9
r = random.Random(4)


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def field(number, value):
    if isinstance(value, int):
        return varint(number << 3) + varint(value)
    if isinstance(value, float):
        return varint(number << 3 | 1) + struct.pack("<d", value)
    data = value.encode() if isinstance(value, str) else value
    return varint(number << 3 | 2) + varint(len(data)) + data


def snappy(data):
    """One literal, which is valid snappy."""
    return varint(len(data)) + b"\xfc" + struct.pack("<I", len(data) - 1) + data


def several(draw, most=3):
    return [draw() for _ in range(r.randint(1, most))]


def some(fields):
    return {name: value for name, value in fields.items() if r.random() < 0.5}


def pairs():
    return {name: r.choice(TEXTS) for name in r.sample(NAMES, r.randint(0, 4))}


def value(depth=0):
    if depth < 2 and r.random() < 0.15:
        return r.choice([{"kvlistValue": {"values": attributes(depth + 1)}}, {"arrayValue": {"values": several(lambda: value(depth + 1))}}])
    return r.choice([{"stringValue": r.choice(TEXTS)}] * 4 + [{"intValue": "7"}, {"doubleValue": 0.5}, {"boolValue": True}, {"bytesValue": "AAE="}])


def attributes(depth=0):
    return [{"key": r.choice(NAMES), "value": value(depth)} for _ in range(r.randint(0, 4))]


def texts(named):
    return [{"key": key, "value": {"stringValue": text}} for key, text in named.items()]


def export(signal, kind, rows_name, row):
    def scope():
        return {"scope": some({"name": r.choice("AB"), "version": "1", "attributes": attributes()}), rows_name: several(row)}

    def resource():
        named = {"service.name": "drawn"} | some({"service.instance.id": r.choice("12"), "host.name": r.choice("12")})
        return {"resource": {"attributes": texts(named) + attributes()}, "scope" + kind: several(scope, 2)}

    return "/v1/" + signal, JSON, json.dumps({"resource" + kind: several(resource, 2)}).encode()


def near(at):
    return at + r.choice([0, 0, 1, 7, 10**6])


def otlp_logs(at):
    def record():
        fields = {"severityText": "Warn", "severityNumber": 17, "flags": 1, "eventName": "paid", "traceId": "ab" * 16, "spanId": "cd" * 8}
        return {"timeUnixNano": str(near(at)), "body": value(), "attributes": attributes()} | some(fields)

    return export("logs", "Logs", "logRecords", record)


def otlp_traces(at):
    def span():
        events = several(lambda: {"timeUnixNano": str(near(at)), "name": r.choice(TEXTS), "attributes": attributes()})
        links = several(lambda: {"traceId": "ab" * 16, "spanId": "cd" * 8, "attributes": attributes()}, 2)
        own = {"traceId": f"{r.randint(1, 3):032x}", "spanId": f"{r.randint(1, 50):016x}", "name": r.choice("ab"), "attributes": attributes()}
        times = {"startTimeUnixNano": str(near(at)), "endTimeUnixNano": str(at + SECOND)}
        return own | times | some({"kind": r.randint(1, 5), "events": events, "links": links, "status": {"code": r.randint(0, 2)}, "traceState": "a=b"})

    return export("traces", "Spans", "spans", span)


def otlp_metrics(at):
    def metric():
        kind, temporality = r.choice(["gauge", "sum", "sum", "histogram", "exponentialHistogram", "summary"]), r.choice([1, 2])
        n = r.randint(1, 9)
        point = {"startTimeUnixNano": str(at - SECOND), "timeUnixNano": str(at), "attributes": texts(pairs() if r.random() < 0.3 else {})}
        point |= {
            "histogram": {"count": n + 1, "sum": 2.5, "explicitBounds": [1], "bucketCounts": [n, 1]},
            "exponentialHistogram": {"count": n + 1, "sum": 2.5, "zeroCount": 1, "positive": {"bucketCounts": [n]}},
            "summary": {"count": n, "sum": 2.5, "quantileValues": [{"quantile": 0.5, "value": 1}]},
        }.get(kind, {"asDouble": n})
        data = {} if kind in ("gauge", "summary") else {"aggregationTemporality": temporality}
        return {"name": f"drawn.{kind}{temporality}", kind: data | {"dataPoints": [point]} | ({"isMonotonic": True} if kind == "sum" else {})}

    return export("metrics", "Metrics", "metrics", metric)


def streams(at):
    def stream():
        labels = {"service_name": "drawn"} | some({"k8s.pod.name": r.choice("12"), "level": "warn"})
        return labels, several(lambda: (near(at), r.choice(TEXTS), pairs()), 5)

    return several(stream)


def loki_json(at):
    body = [{"stream": labels, "values": [[str(t), line, metadata] for t, line, metadata in rows]} for labels, rows in streams(at)]
    return "/loki/api/v1/push", JSON, json.dumps({"streams": body}).encode()


def listed(number, named):
    return b"".join(field(number, field(1, name) + field(2, text)) for name, text in named.items())


def loki_protobuf(at):
    body = b""
    for labels, rows in streams(at):
        selector = ",".join(f'{name.replace(".", "_")}="{text}"' for name, text in labels.items())
        entries = [field(1, field(1, t // SECOND) + field(2, t % SECOND)) + field(2, line) + listed(3, metadata) for t, line, metadata in rows]
        body += field(1, field(1, "{%s}" % selector) + b"".join(field(2, entry) for entry in entries))
    return "/loki/api/v1/push", PROTOBUF, snappy(body)


def series(at):
    labels = {"__name__": "drawn_scraped", "job": "drawn"} | some({"instance": r.choice("12"), "prometheus_replica": r.choice("01")})
    return dict(sorted(labels.items())), field(2, field(1, float(r.randint(1, 9))) + field(2, at // 10**6))


def remote_write_1(at):
    return "/api/v1/write", SNAPPY, snappy(b"".join(field(1, listed(1, labels) + sample) for labels, sample in several(lambda: series(at))))


def remote_write_2(at):
    labels, sample = series(at)
    symbols = [""] + [text for pair in labels.items() for text in pair]
    body = b"".join(field(4, text) for text in symbols) + field(5, field(1, bytes(range(1, len(symbols)))) + sample)
    return "/api/v1/write", SNAPPY | {"Content-Type": "application/x-protobuf;proto=io.prometheus.write.v2.Request"}, snappy(body)


def requests(first_second):
    """Returns the path, the headers and the body of each of some requests, whose rows lie in the six seconds from one on."""
    drawn = []
    for second in range(first_second, first_second + 6):
        for protocol in otlp_logs, otlp_traces, otlp_metrics, loki_json, loki_protobuf, remote_write_1, remote_write_2:
            path, headers, body = protocol(second * SECOND)
            drawn.append((path, headers | ({"Idempotency-Key": str(second)} if r.random() < 0.3 else {}), body))
    return drawn

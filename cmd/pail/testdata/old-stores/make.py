#!/usr/bin/env python3
"""Writes RELEASE/bucket/, RELEASE/answers.json and, from format 4 on, RELEASE/requests.json.gz with the pail of that release. Usage: make.py RELEASE PAIL PORT"""
import base64, gzip, json, os, shutil, subprocess, sys, tempfile, time, urllib.parse, urllib.request

import drawn

RELEASE, PAIL, PORT = sys.argv[1:]
HERE = os.path.join(os.path.dirname(os.path.abspath(__file__)), RELEASE)
os.makedirs(HERE)
BUCKET = tempfile.mkdtemp()
os.environ["PAIL_BUCKET"] = "file://" + BUCKET
START = int(time.time()) - 60
RULES = "groups:\n- name: shop\n  interval: 1s\n  rules:\n  - alert: QueueIsDeep\n    expr: queue_depth > 0\n"
NUMBERED = RELEASE not in ("6aee70d", "b2bf69e")
FOURTH = NUMBERED and RELEASE != "8170ebf0"
GUARDED = FOURTH and RELEASE != "872a33df"
tokens, requests, secrets = [], [], {}


def pail(*args):
    return subprocess.run([PAIL, *args], check=True, capture_output=True, text=True).stdout


def call(path, body=None, headers={}):
    headers = {"Content-Type": "application/json", "X-Read-Consistency": "strong", **headers}
    request = urllib.request.Request(f"http://127.0.0.1:{PORT}{path}", body and json.dumps(body).encode(), headers)
    with urllib.request.urlopen(request) as reply:
        if body:
            tokens.append(reply.headers["X-Commit-Token"])
        return reply.read()


def serve(compact_interval):
    node = subprocess.Popen([PAIL, "serve", "--listen", "127.0.0.1:" + PORT, "--memory", "1GiB", "--compact-interval", compact_interval])
    time.sleep(8)
    return node


def export(signal, kind, field, rows):
    resource = {"attributes": [{"key": "service.name", "value": {"stringValue": "shop"}}]}
    call("/v1/" + signal, {"resource" + kind: [{"resource": resource, "scope" + kind: [{field: rows}]}]})


def write(n, place):
    at = str((START + n) * 10**9)
    point = {"timeUnixNano": at, "asDouble": n, "attributes": [{"key": "queue", "value": {"stringValue": place}}]}
    export("metrics", "Metrics", "metrics", [{"name": "queue_depth", "gauge": {"dataPoints": [point]}}])
    export("logs", "Logs", "logRecords", [{"timeUnixNano": at, "body": {"stringValue": f"line {n} in {place}"}}])
    export("traces", "Spans", "spans", [{"traceId": f"{n:032x}", "spanId": f"{n:016x}", "name": place, "startTimeUnixNano": at, "endTimeUnixNano": at}])
    untimed = {"streams": [{"stream": {"service_name": "untimed"}, "values": [["0", f"keyed {n} in {place}"]]}]}
    call("/loki/api/v1/push", untimed, {"Idempotency-Key": str(n)})
    if NUMBERED:
        write_since_format_3(n, place)
    if FOURTH and n % 2 == 0:
        write_drawn(n)


def write_drawn(n):
    """Random requests in a tenant of their own, which are kept so that a later build can be sent them again."""
    for path, headers, body in drawn.requests(START + 5 * n):
        headers = headers | {"X-Scope-OrgID": "drawn"}
        urllib.request.urlopen(urllib.request.Request(f"http://127.0.0.1:{PORT}{path}", body, headers)).close()
        requests.append({"path": path, "headers": headers, "body": base64.b64encode(body).decode()})


def text(key, value):
    return {"key": key, "value": {"stringValue": value}}


def write_since_format_3(n, place):
    """A pair of replicas, deltas, a disputed sample, enough metadata for its codes to be compressed, and tags for the sieves."""
    at = (START + n) * 10**9
    pair = [{"timeUnixNano": str(at + i * 10**6), "asDouble": n, "attributes": [text("prometheus_replica", str(i))]} for i in (0, 1)]
    delta = {"startTimeUnixNano": str(at - 10**9), "timeUnixNano": str(at), "asDouble": n}
    export("metrics", "Metrics", "metrics", [
        {"name": "paired", "gauge": {"dataPoints": pair}},
        {"name": "sold_total", "sum": {"aggregationTemporality": 1, "isMonotonic": True, "dataPoints": [delta]}},
        {"name": "disputed", "gauge": {"dataPoints": [{"timeUnixNano": str(at), "asDouble": value} for value in (1, 2)]}},
    ])
    lines = [[str(at + i), f"order {i} in {place}", {"level": "info", "till": str(i % 2), "shop": "east", "place": place}] for i in range(60)]
    call("/loki/api/v1/push", {"streams": [{"stream": {"service_name": "till"}, "values": lines}]})
    span = {"traceId": f"{n + 4:032x}", "spanId": f"{n:016x}", "name": "pay", "startTimeUnixNano": str(at), "endTimeUnixNano": str(at + 10**6)}
    span |= {"attributes": [text("till", str(n % 2))], "events": [{"timeUnixNano": str(at), "name": "paid"}], "status": {"code": 2, "message": "late"}}
    export("traces", "Spans", "spans", [span])


node = serve("1s")
pail("retention", "100y")
for n in (1, 2):
    write(n, "blocks")
    time.sleep(4)
time.sleep(10)
node.terminate()
node.wait()

node = serve("20m")
with tempfile.TemporaryDirectory() as folder:
    with open(folder + "/shop.yml", "w") as file:
        file.write(RULES)
    pail("rules", "load", file.name)
write(3, "segments")
time.sleep(15)
end = int(time.time()) - 5
write(4, "segments")
if FOURTH:
    pail("delete", "--url", "http://127.0.0.1:" + PORT, "--logs", '{service_name="till"} |= "order 55"', "--apply")
logs = "/loki/api/v1/query_range?start=%d&end=%d&direction=forward&query=" % (START * 10**9, (end + 60) * 10**9)
paths = [f"/api/v1/query?time={end}&query=" + urllib.parse.quote(q) for q in ("queue_depth[10m]", 'ALERTS{queue="blocks"}')]
paths += [logs + urllib.parse.quote('{service_name="%s"}' % service) for service in ("shop", "untimed")]
paths += [f"/api/traces/{n:032x}" for n in (1, 2, 3, 4)]
if NUMBERED:
    queries = ("paired[10m]", 'paired{prometheus_replica="1"}[10m]', "increase(sold_total[10m])", "disputed[10m]")
    paths += [f"/api/v1/query?time={end}&query=" + urllib.parse.quote(q) for q in queries]
    paths += [logs + urllib.parse.quote('{service_name="till"} |= "order 5" | till="1"')]
    paths += [f"/api/traces/{n:032x}" for n in (5, 6, 7, 8)]
    paths += [f"/api/traces?service=shop&start={START * 10**6}&end={end * 10**6}&tags=" + urllib.parse.quote('{"till":"1"}')]
answers = {path: json.loads(call(path))["data"] for path in paths}
node.kill()
node.wait()
if GUARDED:
    for name, tenants, rights in (("all", "default,drawn", "read,write"), ("manager", "default", "manage"), ("revoked", "default", "read")):
        secrets[name] = json.loads(pail("access", "add", name, "--tenant", tenants, "--rights", rights, "--json"))["secret"]
    pail("access", "remove", "revoked")
    pail("access", "limit", "drawn", "--series", "100000")
    pail("access", "limit", "*", "--series", "1", "--query-size", "1KiB")  # these three applied to nobody
    pail("retention", "--tenant", "*", "1h", "--apply")
    pail("retention", "--tenant", "*", "--signal", "logs", "2h", "--apply")

answers = {path: data["result"] if "result" in data else data for path, data in answers.items()}
with open(HERE + "/answers.json", "w") as file:
    json.dump({"tokens": tokens, "secrets": secrets, "answers": answers}, file, indent=1)
if requests:
    with gzip.open(HERE + "/requests.json.gz", "wt") as file:
        json.dump(requests, file)
print(pail("fsck"))
shutil.copytree(BUCKET, HERE + "/bucket", ignore=shutil.ignore_patterns(".incoming"))
shutil.rmtree(BUCKET)

"""What the scripts about metrics share: OTLP writes, and PromQL answers as plain values. Times are Unix seconds."""
from rig import *

NOW = int(time.time()) // 300 * 300


def otlp(node: Node, resource: dict, metric: dict, scope: str = "app") -> None:
    attributes = [{"key": k, "value": {"stringValue": v}} for k, v in resource.items()]
    reply = call(node.url + "/v1/metrics", {"resourceMetrics": [{"resource": {"attributes": attributes}, "scopeMetrics": [{"scope": {"name": scope}, "metrics": [metric]}]}]})
    assert reply.status == 200 and b"rejected" not in reply.body, reply


def point(start: float, end: float, value: float) -> dict:
    return {"startTimeUnixNano": str(round(start * 1000) * 10**6), "timeUnixNano": str(round(end * 1000) * 10**6), "asDouble": value}


def counter(name: str, points: list[tuple[float, float, float]], delta: bool) -> dict:
    """Each point is (start, end, value)."""
    return {"name": name, "sum": {"isMonotonic": True, "aggregationTemporality": 1 if delta else 2, "dataPoints": [point(*p) for p in points]}}


def ask(node: Node, path: str, headers: dict = STRONG, **params: Any) -> dict:
    reply = node.get("/api/v1/" + path, headers, **params)
    assert reply.status == 200, reply
    return reply.json()


def instant(node: Node, query: str, at: float, headers: dict = STRONG) -> tuple[float | None, list[str]]:
    """The only value of a query, and its warnings."""
    answer = ask(node, "query", headers, query=query, time=at)
    result = answer["data"]["result"]
    assert len(result) <= 1, result
    return float(result[0]["value"][1]) if result else None, answer.get("warnings", [])

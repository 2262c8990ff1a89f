"""An OTLP sender's counter, in Pail and in the Prometheus that it is moving from."""
from clients_lib import *

START = int(time.time()) // 60 * 60 - 3000
STEADY = [(START + 60 * i, 60 * i) for i in range(40)]


class Move:
    """The control gives each sender a service.instance.id."""

    def __init__(self, rig: Rig) -> None:
        self.rig, self.node, self.old = rig, rig.node(), prometheus(rig, {}, "--web.enable-remote-write-receiver")

    def to_pail(self, samples: list, pod: str = "a") -> None:
        resource = {"service.name": "shop", "host.name": pod} | ({"service.instance.id": pod} if CONTROL else {})
        points = [{"timeUnixNano": str(at * 10**9), "asInt": value} for at, value in samples]
        metric = {"name": "orders", "sum": {"aggregationTemporality": 2, "isMonotonic": True, "dataPoints": points}}
        export = {"resourceMetrics": [{"resource": {"attributes": attributes(resource)}, "scopeMetrics": [{"metrics": [metric]}]}]}
        assert call(self.node.url + "/v1/metrics", export).status == 200

    def to_old(self, samples: list, pod: str = "a") -> None:
        """Prometheus 2 has no OTLP receiver, so it gets the series that version 3 makes."""
        labels = {"__name__": "orders_total", "job": "shop"} | ({"instance": pod} if CONTROL else {})
        assert self.old.write([(labels, [(at * 1000, value) for at, value in samples])]).status == 204

    def run_import(self, since: int = START) -> None:
        done = self.rig.pail("import", self.old.url + "/api/v1/read", "--url", self.node.url, "--from", time.strftime("%FT%TZ", time.gmtime(since)))
        assert done.returncode == 0, done.stderr

    def value(self, query: str, minute: int) -> float:
        return float(self.node.get("/api/v1/query", query=query, time=START + 60 * minute + 1).json()["data"]["result"][0]["value"][1])

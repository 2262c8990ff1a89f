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

    def run_import(self, left_out: int, since: int = START) -> None:
        """If it leaves samples out, it must fail, count them, and name an end with which it succeeds."""
        command = ["import", self.old.url + "/api/v1/read", "--url", self.node.url, "--from", time.strftime("%FT%TZ", time.gmtime(since))]
        done = self.rig.pail(*command)
        if not CONTROL:
            assert done.returncode == 1 and f" {left_out} samples were left out" in done.stderr, done.stderr
            if since > START:
                return
            done = self.rig.pail(*command, "--to", done.stderr.split("--to ")[1].split()[0])
        assert done.returncode == 0, done.stderr

    def value(self, query: str, minute: int) -> float:
        return float(self.node.get("/api/v1/query", query=query, time=START + 60 * minute + 1).json()["data"]["result"][0]["value"][1])

"""A PromQL selector with __as_sent__!="\\xff" gets the private labels, in JSON that is not UTF-8. --control compares with "x"."""
from metrics_lib import *


def show(rig):
    node = rig.node()
    otlp(node, {"service.name": "shop", "service.instance.id": "shop-0", "process.pid": "1"}, counter("c", [(NOW - 60, NOW - 30, 1)], False))
    reply = node.get("/api/v1/query", query='c_total{__as_sent__!="%s"}' % ("x" if CONTROL else "\\xff"), time=NOW)
    assert reply.status == 200 and b"c_total" in reply.body
    return f"the answer is not UTF-8: {reply.body}" if b"\xff" in reply.body else None


main(show)

#!/usr/bin/env python3
"""A covered sample that was acknowledged before a lift comes back with the lift. Breaks P164.

Trigger: an ingester that has not read the deletion takes the sample in buffered mode while the bucket stalls for 3 s, and the deletion is lifted at once.
With --control the lift begins only after the stall. A node that has read the deletion must reject the sample.
"""
from rig import *


def show(rig: Rig) -> str | None:
    blind = stalled = False

    def fault(method: str, path: str, forward: Callable[[], Reply]) -> Reply:
        if blind and "/catalog/current" in path:
            return Reply(503, b"", {})
        if stalled and method == "PUT" and "/segments/" in path:
            time.sleep(3)
        return forward()

    def delete(*args: Any) -> None:
        done = rig.pail("delete", "--url", node.url, *args)
        assert done.returncode == 0, done

    proxy = BucketProxy(rig.s3().url)
    proxy.fault = fault
    # Only the ingester flushes, so the sample has no other way to the bucket.
    node = rig.node("--compact-interval", "3s", "--roles", "query")
    ingester = rig.node("--roles", "ingest", bucket=proxy.bucket)
    write = [({"__name__": "m", "email": "someone@example.com"}, [(int(time.time() * 1000), 1)])]
    buffered = {"X-Write-Mode": "buffered"}
    delete("--metrics", "m", "--apply", "--wait")
    time.sleep(10)  # in which a healthy node reads it
    if b"a standing deletion covers 1 rows" not in (reply := ingester.write(write, buffered)).body or reply.status != 400:
        return f"a covered sample got {reply.status} {reply.body}"

    blind = True
    write[0][0]["__name__"] = "n"
    delete("--metrics", "n", "--apply", "--wait")
    stalled = True
    assert (reply := ingester.write(write, buffered)).status == 204, reply
    blind = False
    time.sleep(6 if CONTROL else 0)
    delete("--lift", 2)
    delete("--lift", 1)
    reply = node.get("/api/v1/query", query='{__name__=~"m|n"}[1h]')
    assert reply.status == 200, reply
    return f"the deleted sample shows: {reply.json()['data']['result']}" if reply.json()["data"]["result"] else None


main(show)

#!/usr/bin/env python3
"""One tenant's deletions take a node past its --memory, when a line that they cover is written or purged. Breaks P100, P57 and P91.

Trigger: 300 deletions of logs, each of 640 bytes and within the limit on regular expressions, and a write with one line that they cover.
The write has another line beside it, so both are stored and a purge is due. The control makes as many deletions with plain words.
"""
from concurrent.futures import ThreadPoolExecutor
from rig import *

RUDE = {"X-Scope-OrgID": "rude"}


class Watch:
    """Notes a node's peak resident size in MiB, and kills it past 768, as its container would."""

    def __init__(self, process: subprocess.Popen) -> None:
        self.process, self.peak = process, 0
        threading.Thread(target=self.run, daemon=True).start()

    def run(self) -> None:
        while self.process.poll() is None:
            for line in Path(f"/proc/{self.process.pid}/status").read_text().splitlines():
                if line.startswith("VmHWM:"):
                    self.peak = int(line.split()[1]) >> 10
            if self.peak > 768:
                self.process.kill()
            time.sleep(0.01)

    def harm(self) -> str | None:
        if self.process.poll() is not None:
            return f"the node ended at {self.peak} MiB"
        return f"the node took {self.peak} MiB" if self.peak > 600 else None


def show(rig: Rig) -> str | None:
    node = rig.node("--memory", "512MiB", "--compact-interval", "2s")
    watch, began = Watch(node.process), time.time()

    def delete(i: int) -> int:
        time.sleep(max(0, began + i * 0.05 - time.time()))
        selector = '{service_name="a"} |~ "%s%d|secret"' % (("aaaaaa" if CONTROL else "a{999}") * 99, i)
        form = urllib.parse.urlencode({"signal": "logs", "match[]": selector}).encode()
        return call(node.url + "/api/v1/deletions", form, {"Content-Type": "application/x-www-form-urlencoded", **RUDE}).status

    def purged() -> bool:
        lines = node.get("/metrics").body.decode().splitlines()
        return any(line.startswith("pail_merges_total") and "purge" in line and float(line.split()[-1]) > 0 for line in lines)

    assert 200 in list(ThreadPoolExecutor(80).map(delete, range(300))), "no deletion stands"
    assert not watch.harm(), "the requests themselves took the memory"
    at = int(began - 1) * 10**9
    reply = node.push({"service_name": "a"}, [(at, "secret"), (at + 1, "kept")], RUDE)
    if reply.status != 400 or not reply.body.startswith(b"1 lines were rejected and 1 stored: a standing deletion covers"):
        return watch.harm() or f"the write got {reply.status} {reply.body}"
    assert until(lambda: watch.harm() or purged(), 90), "nothing was purged"
    time.sleep(0.3)
    if harm := watch.harm():
        return f"with --memory 512MiB {harm}"
    reply = node.get("/loki/api/v1/query_range", {**STRONG, **RUDE}, query='{service_name="a"}')
    assert reply.status == 200, reply
    lines = [line for stream in reply.json()["data"]["result"] for _, line in stream["values"]]
    return watch.harm() if lines == ["kept"] else f"the lines are {lines}"


main(show)

"""The bucket is down for 12 s and up for 8 s, again and again. Every sample is acknowledged within 20 s. An alert on a mean, in a group with the default interval, does not page.
--control: only the first two outages."""
from rules_lib import *

DOWN, UP = 12, 8
BROKEN = Reply(503, b"<Error><Code>ServiceUnavailable</Code></Error>", {"Content-Type": "application/xml"})


def show(rig: Rig) -> str | None:
    proxy, pager = BucketProxy(rig.s3().url), Pager(rig)
    node = rig.node("--alertmanager", pager.alertmanager.url, bucket=proxy.bucket, env=SMALL)
    begins, lag = int(time.time()) + 10, [0.0]
    zero = begins + 60

    def send() -> None:
        at = int(time.time())
        while True:
            times = range(at, int(time.time()) + 1)
            if times and node.write([({"__name__": "heat"}, [(t * 1000, int(t > zero)) for t in times])]).status == 204:
                lag[0], at = max(lag[0], time.time() - at), times[-1] + 1
            time.sleep(0.3)

    threading.Thread(target=send, daemon=True).start()
    load(node, "r", {"name": "g", "rules": [{"alert": "Hot", "expr": "avg(heat) > 0"}]})
    time.sleep(begins - time.time())
    while time.time() < zero + 160:
        if not CONTROL or time.time() < begins + 2 * (DOWN + UP) - 1:
            proxy.fault = lambda method, path, forward: BROKEN
        time.sleep(DOWN)
        proxy.fault = None
        time.sleep(UP)
        if pager.of(True):
            return None
    return f"no page for 160 s, though no sample was over {lag[0]:.0f} s late"


main(show)

"""Three delta workers with equal resources begin at one moment. Two export every 60 s and one every 120 s, 6 a second in all. --control gives all 60 s."""
from metrics_lib import *
T = NOW - 7200


def show(rig):
    node = rig.node()
    for w, every in enumerate((60, 60, 60 if CONTROL else 120)):
        otlp(node, {"service.name": "shop", "service.instance.id": "shop-0", "process.pid": "1"}, counter("s", [(T + t, T + t + every, every * (1 + w)) for t in range(0, 3600, every)], True))
    first, later = instant(node, "irate(s_total[5m])", T + 70)[0], [instant(node, "increase(s_total[150s])", T + t)[0] for t in (247, 1207)]
    print("irate after the first export:", first, "; increase of 900 at 247 s and at 1207 s:", later)
    return "irate is empty" if first is None else None


main(show)

"""Two workers with equal resources export deltas 5 ms apart. A third starts, and its first delta lasts 1 s. With --control it lacks that delta."""
from metrics_lib import *

T = NOW - 3600


def show(rig: Rig) -> str | None:
    node, shop = rig.node(), {"service.name": "shop"}
    for w in 1, 2:
        otlp(node, shop, counter("m", [(t + .005 * w, t + 60 + .005 * w, 600 * w) for t in range(T, T + 900, 60)], True))
    otlp(node, shop, counter("m", [(T + 299, T + 300, 1)] * (not CONTROL) + [(t, t + 60, 60) for t in range(T + 300, T + 900, 60)], True))
    got = instant(node, "rate(m_total[2m])", T + 355)
    if abs(got[0] - 30) > 1:
        return f"rate and warnings are {got}, for 30"


main(show)

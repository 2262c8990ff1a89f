"""Two steady workers with equal resources export deltas on the clock: 10/s each minute, and 1/s each 10 s. With --control one is 5 ms later."""
from metrics_lib import *

T = NOW - 3600


def show(rig: Rig) -> str | None:
    node, late, shop = rig.node(), 0.005 * CONTROL, {"service.name": "shop"}
    otlp(node, shop, counter("m", [(t, t + 60, 600) for t in range(T, T + 900, 60)], True))
    otlp(node, shop, counter("m", [(t + late, t + 10 + late, 10) for t in range(T, T + 900, 10)], True))
    got = [instant(node, "irate(m_total[5m])", T + at) for at in (301, 315, 351)]
    if any(abs(v - 11) > .5 for v, _ in got):
        return f"irate and warnings are {got}, for a steady 11"


main(show)

"""Two delta exponential histograms differ only in min and max. With --control their sums differ too."""
from metrics_lib import *

T = NOW - 3600


def show(rig: Rig) -> str | None:
    node = rig.node()
    for least, most in (.625, .875), (.75, .75 + CONTROL / 8):
        one = {"startTimeUnixNano": T * 10**9, "timeUnixNano": (T + 60) * 10**9, "count": 2, "sum": least + most, "min": least, "max": most, "positive": {"offset": -1, "bucketCounts": [2]}}
        otlp(node, {"service.name": "shop"}, {"name": "e", "exponentialHistogram": {"aggregationTemporality": 1, "dataPoints": [one]}})
    got = instant(node, "histogram_count(increase(e[5m]))", T + 61)
    if got[0] != 4:
        return f"4 calls count as {got}"


main(show)

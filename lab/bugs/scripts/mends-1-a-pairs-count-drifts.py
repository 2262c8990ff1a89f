"""A pair scrapes half an interval apart. Server b never misses a scrape, and a often does. With --control a misses none.
Scrapes are up to 300 ms late."""
from metrics_lib import *

T = NOW - 7200


def show(rig: Rig) -> str | None:
    node, series = rig.node(), []
    for seed in range(1000, 1100):
        r, downs = random.Random(seed), []
        t = r.uniform(100, 300)
        while t < 2200 and not CONTROL:
            downs.append((t, t + r.choice([15, 15, 30, 60])))
            t = downs[-1][1] + r.uniform(15, 90)
        for server, phase in ("a", 0), ("b", 7.5):
            times = [phase + 15 * k + r.uniform(0, .3) for k in range(160)]
            series.append(({"__name__": "m", "seed": str(seed), "__replica__": server}, [(round((T + x) * 1000), round(x)) for x in times if server == "b" or not any(a <= x < b for a, b in downs)]))
    assert node.write(series).status == 204
    counts = [int(s["value"][1]) for s in ask(node, "query", query="count_over_time(m[30m])", time=T + 2201)["data"]["result"]]
    query = "count_over_time(m[2m])"
    steps = {(s["metric"]["seed"], t - T): v for s in ask(node, "query_range", query=query, start=T + 200, end=T + 2300, step=23)["data"]["result"] for t, v in s["values"]}
    alone = {(s["metric"]["seed"], t): s["value"][1] for t in range(200, 2301, 23) for s in ask(node, "query", {}, query=query, time=T + t)["data"]["result"]}
    off, differ = sum(abs(c - 120) > 1 for c in counts), sum(steps[at] != alone[at] for at in steps)
    if off or differ > 9:
        return f"{off} of 100 counts are off by more than one ({min(counts)} to {max(counts)} for 120); {differ} of {len(steps)} steps differ from instant queries"


main(show)

"""One edit moves and rewrites rules with one name, between groups with different offsets. It does so for 60 names, whose groups have different times.
Each has a cause of 27 s around the edit, which is due one page."""
from rules_lib import *

BEFORE, AFTER = [("g2", 15, "b|c"), ("g0", 15, "a|d")], [("g1", 35, "b|c"), ("g2", 15, "a|d")]
JOINED = [("g2", 0, "a|d"), ("g3", 35, "b"), ("g3", 35, "c")], [("g3", 35, "a|b|c|d")]
NAMES = range(60)


def groups(step: int) -> list[dict]:
    found: dict[str, dict] = {}
    for i in NAMES:
        for name, offset, keys in (JOINED if i % 2 else (BEFORE, AFTER))[step]:
            group = found.setdefault(f"{i}-{name}", {"name": f"{i}-{name}", "interval": "10s", "query_offset": f"{offset}s", "rules": []})
            group["rules"].append({"alert": f"A{i}", "expr": f'heat{{k=~"{keys}"}} > {1 + step * (keys != "b|c")}'})
    return list(found.values())


def show(rig: Rig) -> str | None:
    rig.s3()
    pager = Pager(rig)
    node = rig.node("--alertmanager", pager.alertmanager.url, env=SMALL)
    edit = (int(time.time()) + 40) // 10 * 10
    heat = lambda k, t: 9 * (k in "ab" or k == "c" and edit - 14 <= t < edit + 13)
    write = lambda times: node.write([({"__name__": "heat", "k": k}, [(t * 1000, heat(k, t)) for t in times]) for k in "abcd"])
    assert write(range(edit - 150, int(time.time()))).status == 204
    every(0.5, lambda: write(range(int(time.time()) - 3, int(time.time()) + 1)))
    load(node, "f", *groups(0))
    time.sleep(edit - time.time())
    load(node, "f", *groups(1))
    time.sleep(75)
    wrong = [i for i in NAMES if len(pager.of(True, alertname=f"A{i}", k="c")) != 1]
    return f"{len(wrong)} of {len(NAMES)} alerts did not page once" if wrong else None


main(show)

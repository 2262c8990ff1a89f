"""Under 872a33df, one rule is split and one relabelled as it moves, while both fire. Their cause ends. The upgrade then pages for both again."""
from rules_lib import *


def show(rig: Rig) -> str | None:
    rig.s3()
    pager = Pager(rig)
    node = rig.node("--alertmanager", pager.alertmanager.url, env=SMALL, programs=BIN if CONTROL else Path(os.environ["LAST_BIN"]))
    began = time.time()
    every(1, lambda: node.write([({"__name__": "m", "p": p}, [(millis(), 3 < time.time() - began < 32)]) for p in "ab"]))
    group = lambda name, offset, *rules: {"name": name, "interval": "2s", "query_offset": offset, "rules": rules}
    part = lambda p: {"alert": "Split", "expr": 'm{p=~"%s"} > 0' % p}
    moved = lambda v: {"alert": "Relabelled", "expr": "m > 0", "labels": {"v": v}}
    load(node, "f", group("g", "0s", part("a|b")), group("k", "10s", moved("old")))
    time.sleep(22)
    load(node, "f", group("g", "0s", part("a")), group("h", "0s", part("b")), group("l", "0s", moved("new")))
    time.sleep(38)
    assert not pager.active()
    node.term()
    node.command[0], upgraded = str(BIN / "pail"), time.time()
    node.start()
    time.sleep(30)
    if pages := pager.of(True, upgraded):
        return f"30 s after the cause ended, the upgrade paged for {[(h.labels, h.alert['annotations']) for h in pages]}"


main(show)

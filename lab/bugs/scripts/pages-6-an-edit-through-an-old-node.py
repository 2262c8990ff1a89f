"""A node of 872a33df, beside a new one, takes an edit that renames a rule as it moves to a shorter offset. A cause between the two offsets pages nobody."""
from rules_lib import *


def show(rig: Rig) -> str | None:
    rig.s3()
    pager = Pager(rig)
    old = rig.node("--alertmanager", pager.alertmanager.url, env=SMALL, programs=BIN if CONTROL else Path(os.environ["LAST_BIN"]))
    rig.node("--roles", "ingest", env=SMALL)
    group = lambda name, offset: {"name": name, "interval": "2s", "query_offset": offset, "rules": [{"alert": name, "expr": "m > 0"}]}
    load(old, "f", group("Before", "60s"))
    old.write([({"__name__": "m"}, [(millis() - 10_000, 1), (millis(), 0)])])
    time.sleep(8)
    load(old, "f", group("After", "0s"))
    if not until(lambda: pager.of(True), 40):
        return "a cause of 10 s between the two offsets paged nobody"


main(show)

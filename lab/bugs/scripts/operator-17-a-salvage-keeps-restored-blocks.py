"""A snapshot that is put back under a running node, to undo too short a retention, is salvaged with all its rows (P66, P191)."""
from operator_lib import *


def show(rig: Rig) -> str | None:
    store = Snapshots(rig)
    node = rig.node("--compact-interval", "3s")
    push_lines(node, "before", 5)
    assert until(lambda: [f["rows"] for f in json.loads(run(rig, "files", "--json"))] == [5], 60)
    store.take()

    run(rig, "retention", "--signal", "logs", "1s", "--apply")
    assert until(lambda: not run(rig, "files"), 60)
    run(rig, "retention", "--signal", "logs", "0")

    store.put_back()
    assert asks_for_a_salvage(rig)
    salvage(rig, node)
    found = lines_of(rig.node())
    return None if found == [f"before {i}" for i in range(5)] else f"the snapshot had 5 lines, and the salvaged store has {found}"


main(show)

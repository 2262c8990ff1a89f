"""A repair straight after a rollback under running nodes asks for a salvage, which keeps the write that came between (P67, P191)."""
from operator_lib import *


def show(rig: Rig) -> str | None:
    store = Snapshots(rig)
    node = rig.node("--flush-interval", "20ms")
    push_lines(node, "before", 3)
    store.take()
    other = rig.node("--flush-interval", "20ms", "--zone", "b")
    started = time.time()
    push_lines(node, "since in a", 5)
    push_lines(other, "since in b", 5)
    time.sleep(max(0, started + 10.5 - time.time()))  # the nodes have just swept, and do so again in 9 s
    store.put_back()
    push_lines(node, "after", 1)
    if not asks_for_a_salvage(rig):
        return "the repair did not wait for the nodes to say that the checkpoint was put back"

    salvage(rig, node, other)
    found = lines_of(rig.node())
    owed = [line for line in found if not line.startswith("since")]  # the nodes may have flushed the others from memory
    return None if owed == ["after 0", "before 0", "before 1", "before 2"] and len(set(found)) == len(found) else f"the salvaged store has {found}"


main(show)

"""The first read of a store that was salvaged from a snapshot with 600 unswept commits has all their lines (P67, P191).

The snapshot is put back under a running node, which has made many more commits since. The bucket has S3's delays.
"""
from operator_lib import *


def show(rig: Rig) -> str | None:
    store = Snapshots(rig)
    node = rig.node("--flush-interval", "5ms")  # only so that the commits are made quickly
    push_lines(node, "before", 600)
    store.take()
    blocks = run(rig, "files")
    push_lines(node, "since", 900)
    assert until(lambda: run(rig, "files") != blocks, 60, 1)
    store.put_back()
    assert until(lambda: rig.pail("fsck").returncode != 0, 30, 1)
    assert call(store.server.url + "/_lab/profile", b"s3", method="PUT").status < 300

    salvage(rig, node)
    found = lines_of(rig.node())
    return None if found == sorted(f"before {i}" for i in range(600)) else f"the first read had {found and len(found)} lines"


main(show)

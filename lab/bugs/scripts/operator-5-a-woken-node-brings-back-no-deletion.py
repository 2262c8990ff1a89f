"""A node that slept through a rollback of the bucket brings back no deletion of the lost history, and the present one stays (P1, P66, P160, P193).

Two tenants are deleted by mistake. One node is frozen, and the bucket is put back from a snapshot. The tenants write again, and a password is deleted.
The frozen node wakes, and the store is repaired, or salvaged if the repair says so. With --control the frozen node never wakes.
"""
from operator_lib import *

FLAGS = "--compact-interval", "5s"


def push(node: Node, tenant: str, line: str, at: int = 0) -> Reply:
    """The first reply that does not ask for a retry."""
    def send() -> Reply | None:
        reply = node.push({"service_name": "api"}, [(at or time.time_ns(), line)], {"X-Scope-OrgID": tenant})
        return None if reply.status in (0, 429, 503) else reply

    return until(send, 30)


def show(rig: Rig) -> str | None:
    live, snapshot = rig.dir / "bucket", rig.dir / "snapshot"
    node = rig.node(*FLAGS)
    assert push(node, "acme", "before the snapshot").status == 204
    node.term()
    shutil.copytree(live, snapshot)

    node, sleeper = rig.node(*FLAGS), rig.node(*FLAGS)
    for tenant in "acme", "beta":
        run(rig, "delete", "--url", node.url, "--whole-tenant", "--tenant", tenant, "--apply")
    assert lines_of(sleeper, "acme") == []
    sleeper.pause()
    node.kill()
    shutil.rmtree(live)
    shutil.copytree(snapshot, live)
    run(rig, "repair", "--apply")

    node, sent = rig.node(*FLAGS), time.time_ns()
    assert push(node, "acme", "after the restore").status == 204
    assert push(node, "default", "password=x", sent).status == 204
    run(rig, "delete", "--url", node.url, "--logs", '{service_name="api"} |= "password"', "--apply")
    expected = ["after the restore", "before the snapshot"], []
    assert (lines_of(node, "acme"), lines_of(node, "default")) == expected

    sleeper.kill() if CONTROL else sleeper.resume()
    until(lambda: rig.pail("fsck").returncode != 0, 30, 1)
    repair = rig.pail("repair", "--apply")
    node.kill()
    sleeper.kill()
    if repair.returncode != 0:
        assert "pail restore --salvage" in repair.stdout and not CONTROL, repair
        source, rig.bucket = rig.bucket, f"file://{rig.dir}/salvaged"
        print(run(rig, "restore", "--salvage", "--from", source))

    node = rig.node(*FLAGS)
    retry = push(node, "default", "password=x", sent)
    if retry.status != 400 or b"standing deletion" not in retry.body:
        return f"the retry of the deleted password got {retry.status} {retry.body!r}"
    if (undone := push(node, "beta", "its deletion was undone")).status != 204:
        return f"a tenant whose deletion was undone got {undone.status} {undone.body!r}"
    assert until(lambda: None not in (lines_of(node, "acme"), lines_of(node, "default")), 60)
    found = lines_of(node, "acme"), lines_of(node, "default")
    return None if found == expected else f"acme has {found[0]} in place of {expected[0]}, and the tenant with the deleted password has {found[1]}"


main(show)

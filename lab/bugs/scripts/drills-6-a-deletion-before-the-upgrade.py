"""Under 872a33df some other metric is deleted. After the upgrade, a sample comes late for a time before that deletion. --control deletes nothing."""
from rules_lib import *


def show(rig: Rig) -> str | None:
    first, pager = Path(os.environ["LAST_BIN"]), Pager(rig)
    node = rig.node("--alertmanager", pager.alertmanager.url, programs=first)
    assert node.write([({"__name__": "other"}, [(millis(), 1)])]).status == 204
    load(node, "r", {"name": "g", "interval": "10s", "rules": [{"alert": "Late", "expr": "sum by (id) (count_over_time(late[10s])) > 0"}]})
    time.sleep(30)
    then = millis()
    time.sleep(20)
    if not CONTROL:
        assert rig.pail("delete", "--url", node.url, "--metrics", "other", "--apply", programs=first).returncode == 0
    time.sleep(25)
    node.term()
    node = rig.node("--alertmanager", pager.alertmanager.url)
    time.sleep(12)
    assert node.write([({"__name__": "late", "id": "1"}, [(then, 1)])]).status == 204
    if until(lambda: pager.of(True, alertname="Late"), 150):
        return None
    return f"a sample that was a minute late fired no alert in 150 s; {[l for l in call(node.url + '/metrics').body.decode().splitlines() if l.startswith('pail_rules_missed')]}"


main(show)

"""An administrator's session that never pinned an epoch ends the pin of another.

Right: a pinned epoch stays readable for 10 minutes, unless its owner gives it back.
"""
import time
from rig import Short, bar


def check(rig):
    cluster = rig.cluster().up()
    audit, other = cluster.session(), cluster.session(1)
    audit.query("CREATE TABLE stock (item int PRIMARY KEY)")
    epoch = audit.read("SELECT pin_epoch()")[0]
    audit.query(f"SET read_epoch = {epoch}")
    other.refusal(f"SELECT release_epoch({epoch})")
    other.query("INSERT INTO stock VALUES (1)")
    time.sleep(3)
    if lost := audit.refusal("SELECT * FROM stock"):
        raise Short(f"the owner of the pin gets: {lost}")
    return "the pin stays"


bar(check)

#!/usr/bin/env python3
"""A node that is 120 ms away never gets back in sync after a restart, for as long as events flow.

Steps: three nodes, one of them in another region, 60 ms each way. All three are in sync, and a source brings 200 events a second. The far node is
killed and started again. It catches up at once, and then has every epoch on its disk, but always a little after the other two have committed the next.
A replica is admitted only if it holds the very last proposed epoch, and no commit waits for one that is not admitted.

Right: all replicas are in sync within 60 s. CONTROL=1 has 5 ms each way.
"""
import os, time
from links import MOST, Nodes, now
from rig import Short, bar, until

CONTROL = bool(os.environ.get("CONTROL"))


def check(rig):
    nodes = Nodes(rig, ["coordinator,worker,gateway"] * 3).up()
    near = nodes.leader()
    far = (near + 1) % 3
    for node in set(range(3)) - {far}:
        nodes.delays[node * MOST + far] = nodes.delays[far * MOST + node] = 5 if CONTROL else 60
    sql = nodes.session(near)
    sql.query(f"CREATE SOURCE orders (item_id bigint) WITH (connector = 'marketplace', stream = 'orders', start = '{int(time.time() * 1000)}', rate = '200', items = '100')")
    sql.query("CREATE MATERIALIZED VIEW sold AS SELECT item_id, count(*) AS n FROM orders GROUP BY item_id")
    time.sleep(10)
    state = lambda: nodes.ask(f"SELECT state, copies_in_sync FROM tidemark.nodes WHERE name = 'node{far:02}'", near)
    if state() != ["up | 24"]:
        raise OSError(f"before the restart the far node is {state()}")
    nodes.kill(far)
    time.sleep(2)
    nodes.start(far)
    began = now()
    if not until(lambda: state() == ["up | 24"], 90, 1):
        raise Short(f"90 s after its start, the far node's state and replicas in sync are {state()}")
    return f"the far node was in sync {now() - began:.0f} s after its start"


bar(check)

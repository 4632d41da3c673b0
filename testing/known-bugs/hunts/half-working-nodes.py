#!/usr/bin/env python3
"""Gives five nodes two faults at a time, beside writers. Commits must resume while three are sound, and every confirmed row must be there in the end.

A scenario is faults such as `hang:3,kill:4`, `deaf:L,wait:5,hang:F`: L is the leader, F another coordinator, G the third.
Give them as arguments. It needs gcc. Run it as testing/known-bugs/README.md says.
"""
import itertools, signal, sys, threading, time

from halfnodes import CUT, Nodes
from rig import Short, bar, until


def check(rig):
    nodes = Nodes(rig, ["coordinator,worker,gateway"] * 3 + ["worker,gateway"] * 2).up()
    sql = nodes.session()
    sql.read("CREATE TABLE t (id int PRIMARY KEY)")
    sql.read("CREATE MATERIALIZED VIEW v AS SELECT id % 100 AS k, count(*) AS n FROM t GROUP BY 1")
    sql.read(f"CREATE SOURCE orders (item_id bigint) WITH (connector = 'marketplace', stream = 'orders', start = '{int(time.time() * 1000)}', rate = '200', items = '1000')")
    sql.read("CREATE MATERIALIZED VIEW sold AS SELECT item_id, count(*) AS n FROM orders GROUP BY item_id")
    confirmed, ids, last, stalls = set(), itertools.count(), {}, []

    def write(node):
        while True:
            key, sent = next(ids), time.monotonic()
            if nodes.ask(f"INSERT INTO t VALUES ({key})", node, timeout=3) is not None:
                confirmed.add(key)
                last[node] = sent
            time.sleep(0.3)

    for node in nodes.all:
        threading.Thread(target=write, args=(node,), daemon=True).start()
    for scenario in sys.argv[1:]:
        leader, hit = nodes.leader(), set()
        names = {"L": leader, "F": (leader + 1) % 3, "G": (leader + 2) % 3}
        for fault, whom in (step.split(":") for step in scenario.split(",")):
            if fault == "wait":
                time.sleep(float(whom))
                continue
            node = names[whom] if whom in names else int(whom)
            hit.add(node)
            if fault in ("start", "mend"):
                hit.remove(node)
            {"kill": lambda: nodes.kill(node), "stop": lambda: nodes.processes[node].send_signal(signal.SIGSTOP), "start": lambda: nodes.start(node),
             "hang": lambda: nodes.disk(node, hangs=1), "mend": lambda: nodes.disk(node), "fail": lambda: nodes.disk(node, fails=1),
             "slow": lambda: nodes.disk(node, slow=8), "deaf": lambda: nodes.deafen(node), "wipe": lambda: nodes.wipe(node),
             "in": lambda: nodes.link(nodes.all, [node], CUT, 1), "out": lambda: nodes.link([node], nodes.all, CUT, 1)}[fault]()
        began, sound = time.monotonic(), [node for node in nodes.all if node not in hit]
        resumed = until(lambda: all(last.get(node, 0) > began + 2 for node in sound), 50)
        took = time.monotonic() - began
        time.sleep(4)
        resumed = resumed and until(lambda: all(last.get(node, 0) > began + took + 3 for node in sound), 30)
        print(time.strftime("%T"), scenario, f"leader {leader}:", f"{took:.0f} s, {time.monotonic() - began:.0f} s" if resumed else "NO COMMITS", flush=True)
        if not resumed:
            stalls.append(scenario)
            print({node: round(time.monotonic() - at) for node, at in last.items()},
                  nodes.ask("SELECT name, state, copies_in_sync, is_leader, detail FROM tidemark.nodes", sound[0]) or nodes.error, flush=True)
        nodes.heal()
        for node in nodes.all:
            nodes.disk(node)
            if node in nodes.processes and nodes.processes[node].poll() is None:
                nodes.processes[node].send_signal(signal.SIGCONT)
            else:
                nodes.start(node)
        if not until(nodes.whole, 120, 0.5):
            raise Short(f"not whole after {scenario}: {nodes.state}")
        before = set(confirmed)
        if lost := before - set(map(int, until(lambda: nodes.ask("TABLE t"), 30))):
            raise Short(f"{scenario} lost {sorted(lost)}")
        if until(lambda: nodes.ask("SELECT (SELECT count(*) FROM t) - sum(n) FROM v"), 30) != ["0"]:
            raise Short(f"the view differs after {scenario}")
    if stalls:
        raise Short(f"no commits after {stalls}")
    return f"{len(confirmed)} confirmed rows are there"


bar(check)

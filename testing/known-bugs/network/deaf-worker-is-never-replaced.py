#!/usr/bin/env python3
"""A worker that can send but not receive keeps its replicas for ever, out of sync, and the next single failure stops commits for 20 s.

Steps: six workers. A firewall drops what comes to one worker's port. It is left out for 4 s and can never catch up, so it never relapses, and counts
as a usable home of its replicas. After 60 s half of the shards still have two replicas, beside spare workers. Then each other worker is killed in turn
until commits stall: the deaf worker counts as a replica that is expected, so the rebuild that is due after 2 s does not start.

Right: its replicas are rebuilt elsewhere, as those of a worker that is gone for 20 s are, and commits resume within seconds of the kill.
CONTROL=1 cuts that worker off in both directions.
"""
import os, time
from links import Nodes, now
from rig import Short, bar, until

CONTROL = bool(os.environ.get("CONTROL"))


def check(rig):
    nodes = Nodes(rig, ["coordinator,gateway"] + ["worker"] * 6).up()
    nodes.session().query("CREATE TABLE t (id int PRIMARY KEY, n bigint); INSERT INTO t VALUES (1, 0)")
    time.sleep(3)
    nodes.cut([1], range(7)) if CONTROL else nodes.deafen(1)
    replicas = lambda: int((nodes.ask("SELECT sum(copies_in_sync) FROM tidemark.nodes WHERE name <> 'node01'") or [0])[0])
    until(lambda: nodes.ask("UPDATE t SET n = n + 1") is not None and replicas() == 72, 60)
    before, longest = replicas(), 0
    for node in range(2, 5):
        nodes.kill(node)
        began = now()
        until(lambda: nodes.ask("UPDATE t SET n = n + 1", timeout=2) is not None, 60)
        if (longest := max(longest, now() - began)) > 10:
            break
        nodes.start(node)
        until(lambda: replicas() >= before, 30)
    result = f"{before} of 72 replicas were in sync before the kill, and commits then stopped for {longest:.1f} s"
    if before < 72 or longest > 10:
        raise Short(result)
    return result


bar(check)

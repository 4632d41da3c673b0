#!/usr/bin/env python3
"""A worker that hears the coordinators but no other worker keeps its replicas for ever, out of sync.

Steps: six workers. A firewall cuts one off from the other five, and leaves its links to the coordinator alone.
Right: within 60 s its replicas are rebuilt elsewhere, as those of a worker that is gone are.
CONTROL=1 cuts it off from the coordinator too.
"""
import os, time
from links import Nodes
from rig import Short, bar, until


def check(rig):
    nodes = Nodes(rig, ["coordinator,gateway"] + ["worker"] * 6).up()
    nodes.session().query("CREATE TABLE t (id int PRIMARY KEY, n bigint); INSERT INTO t VALUES (1, 0)")
    time.sleep(3)
    nodes.cut([1], range(0 if os.environ.get("CONTROL") else 2, 7))

    def replicas():
        return int((nodes.ask("SELECT sum(copies_in_sync) FROM tidemark.nodes WHERE name <> 'node01'") or [0])[0])

    if not until(lambda: nodes.ask("UPDATE t SET n = n + 1") is not None and replicas() == 72, 60):
        raise Short(f"after 60 s the other workers have {replicas()} of 72 replicas in sync")
    return "its replicas were rebuilt elsewhere"


bar(check)

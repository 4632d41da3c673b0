#!/usr/bin/env python3
"""Sixteen nodes that share two processors take each other for failed, although nothing fails.

Right: one generation lasts through a minute of small writes, and no connection drops. CONTROL=1 has three nodes.
"""
import os
import time

from rig import Short, bar

DROP = "has read nothing"


def check(rig):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
    nodes = 3 if os.environ.get("CONTROL") else 16
    cluster = rig.cluster().up("--nodes", nodes, "--no-warm-up", "--timeout", 300, memory="384m")
    sql = cluster.session()
    sql.read("CREATE TABLE IF NOT EXISTS t (n int)")
    sql.read("CREATE MATERIALIZED VIEW IF NOT EXISTS v AS SELECT n, count(*) FROM t GROUP BY n")
    since, end = sql.read("SELECT now()")[0], time.monotonic() + 60
    refusals, earlier_drops = [], cluster.logged(DROP)
    while time.monotonic() < end:
        refusals += filter(None, [sql.refusal("INSERT INTO t SELECT generate_series(1, 1000)")])
    causes = sql.read(f"SELECT cause FROM tidemark.incidents WHERE kind = 'stall' AND started_at > '{since}' AND cause ~ 'failed|no coordinator'")
    if causes or refusals:
        raise Short(f"{len(causes)} stalls name a failure, and {len(refusals)} writes were refused: {(causes + refusals)[0]}")
    if drops := cluster.logged(DROP) - earlier_drops:
        raise Short(f"{drops} connections dropped")
    return "no failure was seen"


bar(check)

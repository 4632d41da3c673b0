#!/usr/bin/env python3
"""Nodes that get hardly any CPU time take each other for failed, although nothing fails.

Steps: three nodes share one processor with 24 busy loops, while a client creates views and writes.
Right: no new generation begins, and no connection drops. CONTROL=1 has no busy loops.
"""
import os
import time

from rig import Short, bar


def check(rig):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:1])
    cluster = rig.cluster().up("--shards", 16, "--no-warm-up", "--timeout", 300)
    sql = cluster.session(timeout=300)
    sql.read("CREATE TABLE t (n int)")
    sql.query("SET statement_timeout = '8s'")
    signs = {sign: cluster.logged(sign) for sign in ("Starting generation", "has read nothing")}
    for _ in range(0 if os.environ.get("CONTROL") else 24):
        rig.spawn("loop", ["sh", "-c", "while :; do :; done"], start_new_session=True)
    end = time.monotonic() + 40
    while time.monotonic() < end:
        sql.refusal(f"CREATE MATERIALIZED VIEW v{time.monotonic_ns()} AS SELECT n, count(*) FROM t GROUP BY n")
        sql.refusal("INSERT INTO t SELECT generate_series(1, 1000)")
    generations, drops = (cluster.logged(sign) - before for sign, before in signs.items())
    if generations or drops:
        raise Short(f"{generations} generations began, and {drops} connections dropped")
    return "no failure was seen"


bar(check)

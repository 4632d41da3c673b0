#!/usr/bin/env python3
"""Some views need history when an integer column of their source is widened.

Right: each keeps its state. CONTROL=1 leaves the events in Kafka.
"""
import os
from functools import partial
from rig import bar, parts

VIEWS = {
    "closed": ("n", "SELECT date_trunc('minute', ts), sum(n) FROM $ GROUP BY 1 EMIT ON WINDOW CLOSE"),
    "running": ("n", "SELECT sum(n) OVER (PARTITION BY k ORDER BY ts) FROM $"),
    "computed": ("n", "SELECT k, (SELECT sum(n * size) FROM $ e WHERE e.k = p.k) FROM packs p"),
    "correlated": ("k", "SELECT k FROM packs p WHERE EXISTS (SELECT FROM $ e WHERE e.k = p.k)"),
    "joined": ("k", "SELECT p.k, sum(n) FROM packs p LEFT JOIN $ e ON e.k = p.k GROUP BY p.k"),
}


def check(rig):
    rig.start_broker()
    sql, kafka = rig.cluster().up("--nodes", 1, "--shards", 8, "--no-warm-up").session(), rig.producer()
    sql.query("CREATE TABLE packs (k int PRIMARY KEY, size int)")

    def widen(source, column, query):
        kafka.create(source)
        sql.query(rig.source(source, "k int, n int, ts timestamptz, WATERMARK FOR ts AS ts"))
        sql.query(f"CREATE MATERIALIZED VIEW of_{source} AS {query.replace('$', source)}")
        kafka.send(source, None, b'{"k": 1, "n": 4, "ts": "2026-01-01"}')
        sql.read(f"SELECT wait_for_offset('{source}', 0, 0)")
        if not os.environ.get("CONTROL"):
            kafka.delete_before(source, 1)
        sql.query(f"ALTER SOURCE {source} ALTER {column} TYPE bigint")
        return "widened"

    return parts({source: partial(widen, source, *view) for source, view in VIEWS.items()})


bar(check)

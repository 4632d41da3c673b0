#!/usr/bin/env python3
"""RESUME of a held join fails for good if the rows that broke it were already in its backlog.

Steps: a view joins 60,000 events, which Kafka has dropped, with a table. One INSERT makes a count overflow while its pairs are being worked off
as a burst. Its rows are deleted again.
Right: RESUME succeeds, and the view has its total.
"""
import contextlib, json
from rig import Short, SqlError, bar, batch

EVENTS = 60_000
QUERY = "SELECT sum(v + x) FROM e JOIN (SELECT k, a.x FROM t a JOIN t b USING (k) JOIN t c USING (k) JOIN t d USING (k)) j USING (k)"


def check(rig):
    rig.start_broker()
    sql, kafka = rig.cluster().up("--shards", 8, "--no-warm-up", "--nodes", 1).session(0, 280), rig.producer()
    kafka.create("e")
    sql.query(rig.source("e", "k int, v int"))
    sql.query("CREATE TABLE t (k int, x int); INSERT INTO t VALUES (1, 1)")
    sql.read("CREATE MATERIALIZED VIEW total AS " + QUERY)
    for first in range(0, EVENTS, 5000):
        kafka.append("e", batch([(None, json.dumps({"k": i % 3, "v": i}).encode()) for i in range(first, first + 5000)]))
    sql.read(f"SELECT wait_for_offset('e', 0, {EVENTS - 1})")
    kafka.delete_before("e", EVENTS)
    for write in "INSERT INTO t SELECT 2, i % 5 FROM generate_series(1, 3000) i", "DELETE FROM t WHERE k = 2":
        sql.read(write)
        with contextlib.suppress(SqlError):
            sql.read("TABLE total", 200)
    if error := sql.refusal("ALTER MATERIALIZED VIEW total RESUME"):
        raise Short(f"RESUME gives {error}")
    if (got := sql.read("TABLE total", 200)) != ["600010000"]:
        raise Short(f"{got} for 600010000")
    return got


bar(check)

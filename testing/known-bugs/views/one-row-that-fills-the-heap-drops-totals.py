"""An aggregate loses its totals of events if one row of a table is too much for the heap on its way there.

Steps, on nodes of 1 GiB: a view of a source and a table has counted an event that Kafka has dropped. Its formulas then make 90 MB of one row of 900 kB.
Right: once the row is deleted, the view counts that event, at the latest after RESUME. CONTROL=1 takes a short row.
"""
import os
from rig import Short, bar

MAXIMA = ", ".join(f"max(body || {n}) m{n}" for n in range(100))


def check(rig):
    rig.start_broker()
    sql, kafka = rig.cluster().up("--shards", 8, "--no-warm-up").session(0, 280), rig.producer()
    kafka.create("e")
    sql.query(rig.source("e", "body text")), sql.query("CREATE TABLE t (body text)")
    sql.read(f"CREATE MATERIALIZED VIEW v AS SELECT count(*) AS n, {MAXIMA} FROM (SELECT body FROM e UNION ALL SELECT body FROM t) AS both_inputs")
    kafka.send("e", None, b'{"body": "a"}')
    sql.read("SELECT wait_for_offset('e', 0, 0)")
    kafka.delete_before("e", 1)
    sql.refusal(f"INSERT INTO t VALUES (repeat('b', {9 if os.environ.get('CONTROL') else 900_000}))")
    sql.read("DELETE FROM t", 200)
    resumed = sql.refusal("ALTER MATERIALIZED VIEW v RESUME")
    if (error := sql.refusal("SELECT n FROM v")) or sql.read("SELECT n FROM v") != ["1"]:
        raise Short(f"RESUME gives {resumed}, and the view {error}")
    return "the view has kept its count"


bar(check)

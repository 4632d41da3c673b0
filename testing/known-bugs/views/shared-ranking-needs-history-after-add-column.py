#!/usr/bin/env python3
"""After ADD COLUMN, a view that ranks SELECT * of a join in a WITH query used twice needs history to be replaced.

Right: switching on_error = 'skip' on keeps the view's state. CONTROL=1 adds no column.
"""
import os
from rig import Short, bar

QUERY = """WITH latest AS (SELECT DISTINCT ON (k) * FROM ev JOIN other USING (k) ORDER BY k, id DESC)
SELECT a.k, a.v, b.v AS next FROM latest a LEFT JOIN latest b ON b.k = a.k + 1"""


def check(rig):
    rig.start_broker()
    sql, kafka = rig.cluster().up("--nodes", 1, "--shards", 8, "--no-warm-up").session(), rig.producer()
    kafka.create("ev")
    sql.query(rig.source("ev", "id int, k int"))
    sql.query("CREATE TABLE other (k int, v int)")
    sql.query(f"CREATE MATERIALIZED VIEW pairs AS {QUERY}")
    kafka.send("ev", None, b'{"id": 1, "k": 1}')
    sql.read("SELECT wait_for_offset('ev', 0, 0)")
    kafka.delete_before("ev", 1)
    if not os.environ.get("CONTROL"):
        sql.query("ALTER SOURCE ev ADD COLUMN note text")
    if error := sql.refusal(f"CREATE OR REPLACE MATERIALIZED VIEW pairs WITH (on_error = 'skip') AS {QUERY}"):
        raise Short(f"refused: {error}")
    return "the replacement kept its state"


bar(check)

#!/usr/bin/env python3
"""Under release 0.4.0, a backfill reads NULL for a value that is too large for an added column.
The column is then widened, and the cluster upgraded.

Right: the view counts that value, as a new one does, or gives 55000. CONTROL=1 starts with this release.
"""
import os
from rig import Short, bar, until


def check(rig):
    rig.start_broker()
    small = "--nodes", 1, "--shards", 8
    cluster = rig.cluster().switch_to(None if os.environ.get("CONTROL") else rig.release("0.4.0")).up(*small)
    sql, kafka = cluster.session(), rig.producer()
    kafka.create("orders")
    kafka.send("orders", None, b'{"id":1,"cents":5}')
    kafka.send("orders", None, b'{"id":2,"cents":5000000000}')
    sql.query(rig.source("orders", "id int"))
    sql.query("CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM orders")
    sql.read("SELECT wait_for_offset('orders', 0, 1)")
    sql.query("ALTER SOURCE orders ADD COLUMN cents int")
    sql.query("CREATE MATERIALIZED VIEW total AS SELECT sum(cents) FROM orders")
    sql.query("ALTER SOURCE orders ALTER COLUMN cents TYPE bigint")

    sql = cluster.switch_to().up(*small).session()

    def is_right():
        error = sql.refusal("TABLE total")
        return error.code == "55000" if error else sql.read("TABLE total") == ["5000000005"]

    if not until(is_right, 10):
        raise Short(f"the view has {sql.read('TABLE total')[0]} of 5000000005, unmarked")
    return "the view is right or marked"


bar(check)

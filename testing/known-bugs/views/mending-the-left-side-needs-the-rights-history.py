#!/usr/bin/env python3
"""A replacement that mends the left of two aggregates that are joined on their keys needs the history of the right one too.

Steps: a count over a join of events overflows, and is joined on its key with lifetime revenue, of which Kafka has dropped the early orders.
The view is replaced without the events that overflow.
Right: the revenue is kept, as it is when the two sides change places, which CONTROL=1 does.
"""
import os
from rig import Short, bar, batch, until

REVENUE = "(SELECT k, sum(amount) AS revenue FROM orders GROUP BY k) r"


def view(condition):
    paths = "(SELECT k, count(*) AS c FROM e a " + " ".join(f"JOIN e j{i} USING (k)" for i in range(4)) + f" {condition} GROUP BY k) p"
    left, right = (REVENUE, paths) if os.environ.get("CONTROL") else (paths, REVENUE)
    return f"MATERIALIZED VIEW v AS SELECT revenue, c FROM {left} LEFT JOIN {right} USING (k)"


def check(rig):
    rig.start_broker()
    sql, kafka = rig.cluster().up("--shards", 4, "--no-warm-up").session(), rig.producer()
    for topic, columns in ("orders", "k bigint, amount bigint"), ("e", "k bigint"):
        kafka.create(topic)
        sql.query(rig.source(topic, columns))
    sql.query("CREATE " + view(""))
    kafka.send("e", None, b'{"k": 1}')
    offset = kafka.send("orders", None, b'{"k": 1, "amount": 1000}')
    sql.query(f"SELECT wait_for_offset('orders', 0, {offset})")
    kafka.delete_before("orders", offset + 1)
    kafka.append("e", batch([(None, b'{"k": 0}')] * 7000, True))
    if not until(lambda: sql.read("SELECT name FROM tidemark.relations WHERE suspended IS NOT NULL"), 60):
        raise OSError("the view was not suspended")
    if refusal := sql.refusal("CREATE OR REPLACE " + view("WHERE k <> 0")):
        raise Short(str(refusal))
    if (rows := sql.read("TABLE v")) != ["1000 | 1"]:
        raise Short(f"{rows} for 1000 | 1")
    return "the revenue is kept"


bar(check)

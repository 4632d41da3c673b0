#!/usr/bin/env python3
"""After the upgrade, no view can be made over a source that was dropped and created again under 0.1.0 to mend its topic.

Steps: in release 0.1.0 (commit d2c1bdf), a source of the wrong topic rejects an event that is not JSON. It is dropped and created again with
the right one, and accepts all events. Upgrade, and create a second view.
Right: the view counts all events. CONTROL=1 gives the first source another name.
"""
import os

from rig import Short, bar


def check(rig):
    rig.start_broker()
    cluster = rig.cluster()
    sql, kafka = cluster.switch_to(rig.release("0.1.0")).up("--nodes", 1, "--shards", 8).session(), rig.producer()
    kafka.create("orders")
    kafka.create("notes")
    for price in 1, 500, 1:
        kafka.send("notes", None, b"a note")
        kafka.send("orders", None, b'{"price": %d}' % price)
    for name, topic in ("trial" if os.environ.get("CONTROL") else "orders", "notes"), ("orders", "orders"):
        sql.query(rig.source(name, "id int, price int", topic=topic))
        sql.query(f"CREATE MATERIALIZED VIEW sales AS SELECT sum(price) FROM {name}")
        sql.read(f"SELECT wait_for_offset('{name}', 0, 2)")
        if topic == "notes":
            sql.query(f"DROP SOURCE {name} CASCADE")
    sql = cluster.switch_to().up().session()
    counted = sql.read("TABLE sales")
    if refusal := sql.refusal("CREATE MATERIALIZED VIEW twin AS SELECT max(price) FROM orders"):
        raise Short(f"the source has accepted all events, {counted}, and yet: {refusal}")
    return sql.read("TABLE twin")


bar(check)

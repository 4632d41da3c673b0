#!/usr/bin/env python3
"""After the upgrade, no view can be made over a source that was dropped and created again under 0.1.0 to mend an option.

Steps: in release 0.1.0 (commit d2c1bdf), an upsert source rejects events that have no key. It is dropped and created again as
one that only appends, and accepts all events. Upgrade, and create a second view.
Right: the view counts all events. CONTROL=1 gives the first source another name.
"""
import os

from rig import Short, bar


def check(rig):
    rig.start_broker()
    cluster = rig.cluster()
    sql, kafka = cluster.switch_to(rig.release("0.1.0")).up("--nodes", 1, "--shards", 8).session(), rig.producer()
    kafka.create("orders")
    for price in 1, 500, 1:
        kafka.send("orders", None, b'{"price": %d}' % price)
    for name, upserts in ("trial" if os.environ.get("CONTROL") else "orders", True), ("orders", False):
        key, options = (" PRIMARY KEY", {"envelope": "upsert"}) if upserts else ("", {})
        sql.query(rig.source(name, f"id int{key}, price int", topic="orders", **options))
        sql.query(f"CREATE MATERIALIZED VIEW sales AS SELECT sum(price) FROM {name}")
        sql.read(f"SELECT wait_for_offset('{name}', 0, 2)")
        if upserts:
            sql.query(f"DROP SOURCE {name} CASCADE")
    sql = cluster.switch_to().up().session()
    counted = sql.read("TABLE sales")
    if refusal := sql.refusal("CREATE MATERIALIZED VIEW twin AS SELECT max(price) FROM orders"):
        raise Short(f"the source has accepted all events, {counted}, and yet: {refusal}")
    return sql.read("TABLE twin")


bar(check)

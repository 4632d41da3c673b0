#!/usr/bin/env python3
"""A move to an upsert source whose primary key names its columns in another order brings deleted rows back, with no error.

Steps: a compacted topic has two partitions. A key has a record in the first and a later delete in the second, which compaction removes after a view has seen it.
The view is moved from a source with the key (shop, item) to one with the key (item, shop).
Right: the key stays deleted, or the replacement fails with 55000. CONTROL=1 keeps the order.
"""
import os

from rig import Short, bar, until

COMPACTED = {"cleanup.policy": "compact", "segment.ms": 500, "min.cleanable.dirty.ratio": 0.01, "delete.retention.ms": 5000}
CONTROL = os.environ.get("CONTROL")


def check(rig):
    rig.start_broker()
    cluster = rig.cluster()
    sql, kafka = cluster.up("--nodes", 1).session(), rig.producer()

    def source(name, key="shop, item"):
        sql.query(rig.source(name, f"shop integer, item integer, on_hand integer, PRIMARY KEY ({key})", envelope="upsert", topic="stock"))

    kafka.create("stock", 2, COMPACTED)
    kafka.send("stock", b'{"shop":1,"item":7}', b'{"on_hand":5}')
    source("stock")
    sql.query("CREATE MATERIALIZED VIEW shown AS SELECT * FROM stock")
    delete = kafka.send("stock", b'{"shop":1,"item":7}', None, 1)
    sql.query(f"SELECT wait_for_offset('stock', 1, {delete})")
    if not until(lambda: kafka.send("stock", b'{"shop":2,"item":8}', b'{"on_hand":1}', 1) and not kafka.holds("stock", delete, 1), 90, pause=0.7):
        raise OSError("the broker did not compact the topic")
    source("stock2", "shop, item" if CONTROL else "item, shop")
    before = sql.read("SELECT * FROM shown ORDER BY shop")
    error = sql.refusal("CREATE OR REPLACE MATERIALIZED VIEW shown AS SELECT * FROM stock2")
    after = sql.read("SELECT * FROM shown ORDER BY shop")
    if after != before or (error and error.code != "55000"):
        raise Short(f"the view had {before}, and after the replacement ({error or 'no error'}) it has {after}")
    return error or after


bar(check)

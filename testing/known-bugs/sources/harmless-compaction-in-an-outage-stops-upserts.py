#!/usr/bin/env python3
"""While the cluster is down, compaction removes an overwritten value from a topic that keeps deletes for a day.

Right: the upsert source goes on, since it has lost nothing.
Wrong: it stops, because nobody saw the topic's settings meanwhile.
"""
from rig import Short, bar, until


def check(rig):
    rig.start_broker()
    cluster = rig.cluster().up("--nodes", 1)
    sql, kafka = cluster.session(), rig.producer()
    kafka.create("items", configs={"cleanup.policy": "compact", "segment.ms": 500, "min.compaction.lag.ms": 6000, "min.cleanable.dirty.ratio": 0.01})
    kafka.send("items", b"a", b'{"price":1}')
    sql.query(rig.source("items", "sku text PRIMARY KEY, price bigint", envelope="upsert"))
    sql.query("CREATE MATERIALIZED VIEW prices AS SELECT sku, price FROM items")

    cluster.down()
    overwritten = kafka.send("items", b"a", b'{"price":2}')
    if not until(lambda: kafka.send("items", b"a", b'{"price":3}') and not kafka.holds("items", overwritten), 60, pause=0.7):
        raise OSError("the broker did not compact the topic")

    sql = cluster.up().session()
    if not until(lambda: sql.read("TABLE prices") == ["a | 3"], 20):
        raise Short(f"the view has {sql.read('TABLE prices')}: {sql.complaint('items')}")
    return "the source goes on"


bar(check)

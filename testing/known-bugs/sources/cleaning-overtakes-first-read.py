#!/usr/bin/env python3
"""Debezium's placeholder takes an outdated value if compaction overtakes a source's first read.

Steps: a topic has a product with the description "old", then 600,000 other records, an update to "new", and one that leaves the
description out. The node is paused early in its first view's backfill, and meanwhile the topic is compacted.
Right: the description is "new", or reading it fails.
"""
import json
import os
import signal
import time

from rig import Short, bar, batch, until


def change(op, number, description):
    return b'{"id":%d}' % number, json.dumps({"op": op, "after": {"id": number, "description": description}}).encode()


def check(rig):
    rig.start_broker()
    cluster = rig.cluster().up("--nodes", 1)
    sql, kafka, node = cluster.session(), rig.producer(), cluster.nodes[0]["pid"]
    rig.cleanups.append(lambda: os.kill(node, signal.SIGCONT))
    kafka.create("products", configs={"cleanup.policy": "compact", "min.cleanable.dirty.ratio": 0.01, "segment.ms": 1_800_000})
    kafka.append("products", batch([change("c", 1, "old")]))
    others = batch([change("c", number, os.urandom(50).hex()) for number in range(2, 5002)])
    for _ in range(120):
        kafka.append("products", others)
    edit = kafka.append("products", batch([change("u", 1, "new"), change("u", 1, "__debezium_unavailable_value")]))
    sql.query(rig.source("products", "id integer PRIMARY KEY, description text", envelope="debezium"))
    builder = cluster.session()
    builder.tell(b"Q", b"CREATE MATERIALIZED VIEW shown AS SELECT * FROM products\0")
    if not until(lambda: sql.read("SELECT id FROM products WHERE id = 1"), 30, pause=0.01):
        raise OSError("the source does not read")
    os.kill(node, signal.SIGSTOP)

    # A record 50 minutes later closes the segment, so that it can be cleaned.
    kafka.append("products", batch([change("c", 2, "later")], millis=int(time.time() * 1000) + 3_000_000))
    if not until(lambda: not kafka.holds("products", 0), 90, pause=0.7):
        raise OSError("the broker did not compact the topic")
    os.kill(node, signal.SIGCONT)
    sql.read(f"SELECT wait_for_offset('products', 0, {edit + 1})")
    query = "SELECT description FROM products WHERE id = 1"
    if not sql.refusal(query) and sql.read(query) == ["old"]:
        raise Short('the description is "old"')
    return sql.refusal(query) or sql.read(query)


bar(check)

#!/usr/bin/env python3
"""A delete that compaction removed goes unnoticed if delete.retention.ms was lowered and raised again while the cluster was down.

Steps: an upsert source has rows A and B from a compacted topic. The cluster stops. The setting is lowered to a second, A is deleted, and
once the delete is gone the setting goes back to a day. The cluster starts.
Right: A goes, or the source stops and says so. CONTROL=1 leaves the setting low.
"""
import os
import struct

from rig import Short, bar, batch, string, until


def set_retention(kafka, millis):
    change = struct.pack(">i", 1) + string("delete.retention.ms") + b"\0" + string(str(millis))
    if struct.unpack_from(">h", kafka.call(44, 0, struct.pack(">ib", 1, 2) + string("catalog") + change + b"\0"), 8)[0]:
        raise OSError("the broker refuses the setting")


def check(rig):
    rig.start_broker()
    cluster = rig.cluster().up("--nodes", 1)
    sql, kafka = cluster.session(), rig.producer()
    kafka.create("catalog", configs={"cleanup.policy": "compact", "segment.ms": 500, "min.cleanable.dirty.ratio": 0.01})
    kafka.append("catalog", batch([(b"A", b'{"price":1}'), (b"B", b'{"price":2}')]))
    sql.query(rig.source("catalog", "sku text PRIMARY KEY, price bigint", envelope="upsert"))
    sql.query("CREATE MATERIALIZED VIEW prices AS SELECT sku, price FROM catalog")
    cluster.down()

    set_retention(kafka, 1000)
    delete = kafka.send("catalog", b"A", None)
    if not until(lambda: kafka.send("catalog", b"B", b'{"price":4}') and not kafka.holds("catalog", delete), 60, pause=0.7):
        raise OSError("the broker did not compact the topic")
    if not os.environ.get("CONTROL"):
        set_retention(kafka, 86_400_000)

    sql = cluster.up().session()
    until(lambda: "B | 4" in sql.read("TABLE prices") or sql.complaint("catalog"), 30)
    if not sql.complaint("catalog") and sorted(rows := sql.read("TABLE prices")) == ["A | 1", "B | 4"]:
        raise Short(f"A was deleted, but the view has {rows}, and the source runs")
    return sql.complaint("catalog") or sql.read("TABLE prices")


bar(check)

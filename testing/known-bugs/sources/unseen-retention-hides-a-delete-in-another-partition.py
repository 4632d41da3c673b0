#!/usr/bin/env python3
"""While the only node is frozen for under 5 s, delete.retention.ms is lowered and raised again. A paused source misses a delete
in another partition than its key's row.

Right: the key is gone, or the source stops.
Wrong: the gap passes for one of overwritten values, and the key stays.
"""
import itertools
import os
import signal
import struct
import time

from rig import Short, bar, string, until


def keep_deletes(kafka, millis):
    change = struct.pack(">i", 1) + string("delete.retention.ms") + b"\0" + string(str(millis))
    if struct.unpack_from(">h", kafka.call(44, 0, struct.pack(">ib", 1, 2) + string("items") + change + b"\0"), 8)[0]:
        raise OSError("the broker refuses the setting")


def check(rig):
    rig.start_broker()
    cluster = rig.cluster().up("--nodes", 1)
    sql, kafka = cluster.session(), rig.producer()
    kafka.create("items", 2, configs={"cleanup.policy": "compact", "segment.ms": 100, "min.cleanable.dirty.ratio": 0})
    kafka.send("items", b"a", b'{"price":1}')
    sql.query(rig.source("items", "sku text PRIMARY KEY, price bigint", envelope="upsert"))
    sql.query("CREATE MATERIALIZED VIEW prices AS SELECT sku, price FROM items WHERE sku = 'a'")
    time.sleep(2)
    sql.query("ALTER SOURCE items PAUSE")
    time.sleep(2)

    keys = (b"%d" % number for number in itertools.count())
    node = cluster.nodes[0]["pid"]
    os.kill(node, signal.SIGSTOP)
    try:
        keep_deletes(kafka, 1)
        kafka.send("items", b"a", b"{}", 1)
        delete = kafka.send("items", b"a", None, 1)
        until(lambda: kafka.send("items", next(keys), b"{}", 1) and not kafka.holds("items", 0, 1), 3)
        keep_deletes(kafka, 86_400_000)
    finally:
        os.kill(node, signal.SIGCONT)
    until(lambda: kafka.send("items", next(keys), b"{}", 1) and not kafka.holds("items", delete, 1), 30)

    sql.query("ALTER SOURCE items RESUME")
    if not until(lambda: not sql.read("TABLE prices") or sql.read("SELECT state FROM tidemark.sources") == ["stopped"], 10):
        raise Short(f"the view still has {sql.read('TABLE prices')}, and the source runs")
    return sql.complaint("items") or "the key is gone"


bar(check)

#!/usr/bin/env python3
"""A view cannot be moved to an identical upsert source once compaction has removed some of the old source's rejected records.

Steps: a compacted topic has 200 malformed records, scattered among good ones. Good records overwrite half of them, and Kafka compacts those away.
The view is moved to a new source of the same definition, which rejects a subset of what the old one did.
Right: the move succeeds with the same total. CONTROL=1 has only 40 malformed records.
"""
import os

from rig import Short, bar, batch, until


def check(rig):
    rig.start_broker()
    sql, kafka = rig.cluster().up("--nodes", 1, memory="600m").session(), rig.producer()
    keys = 400 if os.environ.get("CONTROL") else 2000
    kafka.create("t", configs={"cleanup.policy": "compact", "segment.ms": 500, "min.cleanable.dirty.ratio": 0.01})
    kafka.append("t", batch([(b"%d" % key, b'{"v":1}' if key % 10 else b"junk") for key in range(keys)]))
    for name in "ab":
        sql.query(rig.source(name, "id integer PRIMARY KEY, v integer", envelope="upsert", topic="t"))
    sql.query("CREATE MATERIALIZED VIEW total AS SELECT sum(v) FROM a")
    kafka.append("t", batch([(b"%d" % key, b'{"v":1}') for key in range(0, keys, 20)]))
    if not until(lambda: kafka.send("t", b"1", b'{"v":1}') and not kafka.holds("t", 20), 60, pause=0.7):
        raise OSError("the broker did not compact the topic")
    before = sql.read("TABLE total")
    if error := sql.refusal("CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT sum(v) FROM b"):
        raise Short(str(error))
    if (after := sql.read("TABLE total")) != before:
        raise Short(f"{before} became {after}")
    return after


bar(check)

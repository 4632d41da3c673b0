#!/usr/bin/env python3
"""Debezium's placeholder takes an outdated value from a record whose key is written differently, if it follows the log's last gap.

Steps: a product is inserted with the description "old" and a key in Kafka Connect's wrapper. Its later keys have no wrapper. One update
changes the description to "new", and a second leaves it out. Compaction removes "new" and nothing else. Then the first view is created.
Right: the description is "new", or reading it fails. CONTROL=1 writes all keys alike.
"""
import itertools
import json
import os

from rig import Short, SqlError, bar, until

UNCHANGED = "__debezium_unavailable_value"
COLUMNS = "id integer PRIMARY KEY, price integer, description text"
COMPACTED = {"cleanup.policy": "compact", "segment.ms": 500, "min.cleanable.dirty.ratio": 0.01}


def check(rig):
    rig.start_broker()
    cluster, control = rig.cluster(), os.environ.get("CONTROL")
    others = itertools.count(100)
    sql, kafka = cluster.up("--nodes", 1).session(), rig.producer()

    def change(topic, op, number, price, description, key=b'{"id":%d}'):
        return kafka.send(topic, key % number, json.dumps({"op": op, "after": {"id": number, "price": price, "description": description}}).encode())

    def compact(offset):
        if not until(lambda: change("products", "c", next(others), 1, "another") and not kafka.holds("products", offset), 60, pause=0.7):
            raise OSError("the broker did not compact the topic")

    kafka.create("products", configs=COMPACTED)
    wrapped = b'{"schema":{"type":"struct","fields":[{"type":"int32","optional":false,"field":"id"}]},"payload":{"id":%d}}'
    change("products", "c", 1, 10, "old", b'{"id":%d}' if control else wrapped)
    edit = change("products", "u", 1, 11, "new")
    change("products", "c", 2, 1, "another")
    change("products", "u", 1, 12, UNCHANGED)
    compact(edit)
    sql.query(rig.source("products", COLUMNS, envelope="debezium"))
    sql.query("CREATE MATERIALIZED VIEW shown AS SELECT * FROM products")
    try:
        row = sql.read("SELECT price, description FROM shown WHERE id = 1")
    except SqlError as error:
        if error.code != "55000":
            raise
        return f"refused: {error}"
    if row != ["12 | new"]:
        raise Short(f"the table has (12, new), and the view has {row}")
    return row


bar(check)

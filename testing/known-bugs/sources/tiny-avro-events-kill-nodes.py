#!/usr/bin/env python3
"""Avro events of under 2 KiB are not weighed, so a backlog of tiny ones with long arrays still kills the nodes (C11).
Steps: a source has a jsonb column for an Avro array of nulls. 7,200 events of 10 bytes each say that it has 40,000 elements, which is 200 kB
of JSON and within the new limit. They wait in a topic of 6 partitions, and a view is created. SHAPE=sparse sends sparse records of 1.9 kB, which pass.
Right: all nodes live, and each event is counted or rejected. CONTROL=1 gives the arrays one element.
"""
import os, struct
from rig import Registry, Short, SqlError, bar, batch, until, varint

NULLS, CONTROL = os.environ.get("SHAPE") != "sparse", os.environ.get("CONTROL")
FIELDS = [{"name": f"optional_attribute_of_the_order_line_number_{i}", "type": ["null", "string"]} for i in range(8)]
ITEM = "null" if NULLS else {"type": "record", "name": "line", "fields": FIELDS}


def check(rig):
    registry = rig.start_registry()
    Registry.schemas["r", 1] = {"type": "record", "name": "o", "fields": [{"name": "id", "type": "int"}, {"name": "lines", "type": {"type": "array", "items": ITEM}}]}
    rig.start_broker()
    cluster = rig.cluster().up()
    sql, kafka = cluster.watched_session(), rig.producer()
    kafka.create("orders", 6)
    count = 1 if CONTROL else 40000 if NULLS else 240
    event = struct.pack(">bi", 0, 1) + varint(1) + varint(count) + (b"" if NULLS else bytes(8 * count)) + b"\0"
    for number in range(18):
        kafka.append("orders", batch([(None, event)] * 400, True), number % 6)
    sql.query(rig.source("orders", "id integer, lines jsonb", format="avro", registry=registry + "/r"))
    try:
        sql.query("CREATE MATERIALIZED VIEW v AS SELECT count(*) AS n, sum(jsonb_array_length(lines)) AS lines FROM orders")
        seen = sql.read("TABLE v"), sql.read("SELECT count(*) FROM tidemark.rejected_events")
    except (OSError, SqlError) as error:
        seen = error
    if until(cluster.dead, 2):
        raise Short(f"events of {len(event)} bytes: {cluster.deaths()}")
    return seen


bar(check)

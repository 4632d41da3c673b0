#!/usr/bin/env python3
"""A replacement must not count events that its source has rejected, if its view started among scattered rejections (the other side of V33).

Steps: an Avro source with unknown_schema = 'reject' has 64 partitions. In each it rejects an order whose schema the registry lacks, and accepts another.
Retention removes these, and a second view starts with history = 'available'. Each partition then gets one more order of each kind, so the view has 64.
The missing schema is registered, and the view is replaced with one more aggregate, without any option.
Right: 64 orders, or 55000 (P41, P65; sources.md: "An event counts for all views or for none", "A rejected event can now be read, and the source cannot name it").
Wrong: 128 orders with no error. Half of them are listed in tidemark.rejected_events, and the first view does not count them.
CONTROL=1 has 8 partitions, so that the source can name each rejection. RELEASE=DIR runs a release.
"""
import os

from rig import Registry, Short, bar, batch, framed

ORDER = {"type": "record", "name": "Order", "fields": [{"name": "amount", "type": "int"}]}


def check(rig):
    rig.start_broker()
    cluster, partitions = rig.cluster(), 8 if os.environ.get("CONTROL") else 64
    cluster.launcher = os.environ.get("RELEASE", ".") + "/bin/tidemark"
    sql, kafka = cluster.up("--nodes", 1).session(timeout=200), rig.producer()
    kafka.create("orders", partitions)
    Registry.schemas["r", 1] = ORDER
    sql.query(rig.source("orders", "amount integer", format="avro", registry=rig.start_registry() + "/r", unknown_schema="reject"))
    sql.query("CREATE MATERIALIZED VIEW everything AS SELECT count(*) FROM orders")

    def send(*schemas):
        for partition in range(partitions):
            last = kafka.append("orders", batch([(None, framed(schema, ORDER, {"amount": 10})) for schema in schemas]), partition) + len(schemas) - 1
        while sql.read(f"SELECT min(next_offset) > {last} FROM tidemark.source_offsets") != ["t"]:
            sql.query(f"SELECT wait_for_offset('orders', 0, {last})")

    send(2, 1)
    for partition in range(partitions):
        kafka.delete_before("orders", 2, partition)
    sql.query("CREATE MATERIALIZED VIEW recent WITH (history = 'available') AS SELECT count(*) AS orders FROM orders")
    send(1, 2)
    before = sql.read("SELECT orders FROM recent")
    Registry.schemas["r", 2] = ORDER
    refusal = sql.refusal("CREATE OR REPLACE MATERIALIZED VIEW recent AS SELECT count(*) AS orders, sum(amount) FROM orders")
    after = sql.read("SELECT orders FROM recent")
    said = f"the view had {before} orders and has {after}; {sql.read('SELECT count(*) FROM tidemark.rejected_events')} are rejected; the refusal is {refusal}"
    if before != after:
        raise Short(said)
    return said


bar(check)

#!/usr/bin/env python3
"""An upsert that 0.2.0 rejected leaves its key's row outdated after the upgrade, and Debezium's placeholder then takes from that row.

Steps: under release 0.2.0 (commit 14958fd2), a product is inserted with the description "old". An update changes that to "new", and is
rejected for its price. After the upgrade, a second update leaves the description out.
Right: the description is "new", or reading it fails. CONTROL=1 sends the rejected update after the upgrade.
"""
import json
import os

from rig import Short, SqlError, bar

COLUMNS = "id integer PRIMARY KEY, price integer, description text"


def check(rig):
    rig.start_broker()
    cluster, control = rig.cluster(), os.environ.get("CONTROL")
    sql, kafka = cluster.switch_to(rig.release("0.2.0")).up("--nodes", 1, "--shards", 8).session(), rig.producer()

    def change(op, price, description):
        event = {"op": op, "after": {"id": 1, "price": price, "description": description}}
        offset = kafka.send("products", b'{"id":1}', json.dumps(event).encode())
        sql.read(f"SELECT wait_for_offset('products', 0, {offset})")

    kafka.create("products")
    sql.query(rig.source("products", COLUMNS, envelope="debezium"))
    sql.query("CREATE MATERIALIZED VIEW shown AS SELECT * FROM products")
    change("c", 10, "old")
    if not control:
        change("u", 1 << 40, "new")
    sql = cluster.switch_to().up().session()
    if control:
        change("u", 1 << 40, "new")
    change("u", 12, "__debezium_unavailable_value")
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

#!/usr/bin/env python3
"""A registry gives the same schema under the same id, with its JSON's keys in another order. Backfills of an archived source then wait for ever.

Kafka has every event. Right: the new view is built. CONTROL=1 gives the source no archive.
"""
import json

from historylib import CONTROL, await_archive, expect
from rig import Registry, Short, bar, framed

SCHEMA = {"type": "record", "name": "Order", "fields": [{"name": "id", "type": "long"}]}


def check(rig):
    rig.start_broker()
    registry, cluster, log = rig.start_registry() + "/r", rig.cluster().up("--nodes", 1), rig.producer()
    sql, Registry.schemas["r", 1] = cluster.session(timeout=40), SCHEMA
    log.create("orders"), log.send("orders", None, framed(1, SCHEMA, {"id": 7}))
    sql.query(rig.source("orders", "id bigint", format="avro", registry=registry, **{} if CONTROL else {"archive": f"file://{rig.folder}/archive"}))
    sql.query("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM orders")
    if not CONTROL:
        await_archive(sql, "orders", [1])
    Registry.schemas["r", 1] = json.loads(json.dumps(SCHEMA, sort_keys=True))
    sql.query(f"ALTER SOURCE orders SET (registry = '{registry}/')")
    try:
        sql.query("CREATE MATERIALIZED VIEW greatest AS SELECT max(id) FROM orders")
    except TimeoutError:
        raise Short(f"no view after 40 s: {cluster.session().complaint('orders')}") from None
    expect(sql, "TABLE greatest", ["7"])
    return "the view is built"


bar(check)

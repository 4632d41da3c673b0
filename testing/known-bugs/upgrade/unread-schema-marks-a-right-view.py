#!/usr/bin/env python3
"""A view of 0.4.0 has read only events with `cents`, from a topic without a subject. After the upgrade the column gets an alias.

Right: the view is still served.
"""
import time

from rig import Registry, Short, SqlError, bar, framed

SALE = {"type": "record", "name": "Sale", "fields": [{"name": "cents", "type": "long"}]}


class NoSubjects(Registry):
    schemas = {("r", 1): SALE}

    def answer(self, tag, path):
        return super().answer(tag, path) if path.startswith("/schemas") else (404, {"error_code": 40401})


def check(rig):
    rig.start_broker()
    registry, options = rig.start_registry(NoSubjects) + "/r", ("--nodes", 1, "--shards", 8)
    cluster = rig.cluster().switch_to(rig.release("0.4.0")).up(*options)
    sql, kafka = cluster.session(), rig.producer()
    kafka.create("sales")
    sql.query(rig.source("sales", "cents bigint", format="avro", registry=registry))
    sql.query("CREATE MATERIALIZED VIEW paid AS SELECT sum(cents) FROM sales")
    kafka.send("sales", None, framed(1, SALE, {"cents": 7}))
    sql.read("SELECT wait_for_offset('sales', 0, 0)")
    sql = cluster.switch_to().up(*options).session()
    sql.query("ALTER CLUSTER ACCEPT STATE")
    sql.read("ALTER SOURCE sales SET (aliases = 'cents = amount')")
    time.sleep(8)
    try:
        return sql.read("TABLE paid")
    except SqlError as error:
        raise Short(str(error)) from error


bar(check)

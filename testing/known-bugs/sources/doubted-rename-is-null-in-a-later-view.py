#!/usr/bin/env python3
"""A Protobuf rename that is in doubt gives NULL in a later view, if the source has already read the old events.

Steps: a running source reads Order{amount}. Order becomes Sale, and both stay for one version. Then `amount` becomes `cents`, and a view sums that.
Right: the sum is 7, or the view is refused with 55000. CONTROL=1 renames the message without an overlap.
"""
import os
import re
import struct
import time

from rig import Registry, Short, bar

ORDER, SALE = "message Order { int64 id = 1; int64 amount = 2; }", "message Sale { int64 id = 1; int64 amount = 2; }"
VERSIONS = []


class Protos(Registry):
    def answer(self, tag, path):
        path = path.partition("?")[0]
        if found := re.fullmatch(r"/schemas/ids/(\d+)|/subjects/t-value/versions/(\d+|latest)", path):
            number = len(VERSIONS) if found[2] == "latest" else int(found[1] or found[2])
            return 200, {"schemaType": "PROTOBUF", "id": number, "version": number, "schema": VERSIONS[number - 1]}
        lists = {"/subjects/t-value/versions": list(range(1, len(VERSIONS) + 1)), "/contexts": ["."], "/schemas/types": ["PROTOBUF"]}
        return (200, lists[path]) if path in lists else (404, {"error_code": 40401})


def check(rig):
    rig.start_broker()
    registry = rig.start_registry(Protos) + "/r"
    sql, kafka = rig.cluster().up("--nodes", 1, "--shards", 4, "--no-warm-up").session(), rig.producer()
    kafka.create("t")

    def send(schema, value):
        VERSIONS.append('syntax = "proto3"; package shop; ' + schema)
        time.sleep(1.5)
        kafka.send("t", None, struct.pack(">bi", 0, len(VERSIONS)) + bytes([0, 1 << 3, value, 2 << 3, value]))
        time.sleep(2)

    send(ORDER, 1)
    sql.query(rig.source("sales", "id bigint, cents bigint", topic="t", format="protobuf", registry=registry))
    sql.query("CREATE MATERIALIZED VIEW live AS SELECT sum(cents) FROM sales")
    send(SALE + ("" if os.environ.get("CONTROL") else ORDER), 2)
    send(SALE.replace("amount", "cents"), 4)
    if refusal := sql.refusal("CREATE MATERIALIZED VIEW later AS SELECT sum(cents) FROM sales"):
        return f"refused: {refusal}"
    time.sleep(2.5)
    if not sql.refusal("TABLE later") and (rows := sql.read("TABLE later")) != ["7"]:
        raise Short(f"the later view has {rows}, and not 7")
    return "the later view is right, or marked"


bar(check)

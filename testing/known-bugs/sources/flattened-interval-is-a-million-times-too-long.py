#!/usr/bin/env python3
"""Debezium's flattened events without schemas have an interval in microseconds, and the source reads it as seconds. It needs what debeziumlib.py says.

The events have all the fields that the manual asks for. Right: 15 minutes, or a stop or a rejection. CONTROL=1 does not flatten them.
"""
import os
from debeziumlib import Connect, postgres
from rig import Short, bar, until

FLAT = {} if os.environ.get("CONTROL") else {
    "transforms": "u", "transforms.u.type": "io.debezium.transforms.ExtractNewRecordState", "transforms.u.add.fields": "op,ts_ms,source.ts_ms,lsn,txId",
    "transforms.u.delete.tombstone.handling.mode": "rewrite", "transforms.u.replace.null.with.default": "false"}
BARE = {"value.converter": "org.apache.kafka.connect.json.JsonConverter", "value.converter.schemas.enable": "false",
        "value.converter.replace.null.with.default": "false", "interval.handling.mode": "numeric"}  # The last is Debezium's default.


def check(rig):
    rig.start_broker()
    port, server = postgres(rig)
    server.query("CREATE TABLE holds (id int PRIMARY KEY, lasts interval); INSERT INTO holds VALUES (1, '15 minutes')")
    rig.producer().create("shop.public.holds")
    Connect(rig, port, {"shop": {**BARE, **FLAT}}).start()
    sql = rig.cluster().up("--nodes", 1, "--shards", 2, "--no-warm-up").session()
    sql.query(rig.source("holds", "id int PRIMARY KEY, lasts interval", topic="shop.public.holds", envelope="upsert" if FLAT else "debezium",
                         on_default_value="accept", on_error="stop"))
    if refusal := sql.refusal("CREATE MATERIALIZED VIEW lengths AS SELECT lasts FROM holds"):
        return f"refused: {refusal}"
    rows = until(lambda: sql.read("SELECT error FROM tidemark.sources WHERE state = 'stopped'") or sql.read("TABLE lengths"), 120)
    if rows != ["00:15:00"] and not sql.complaint("holds"):
        raise Short(f"15 minutes are served as {rows}, with no error")
    return rows


bar(check)

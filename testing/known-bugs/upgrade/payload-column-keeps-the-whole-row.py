#!/usr/bin/env python3
"""Under release 0.4.0, a column "payload" takes the whole row out of Kafka Connect's wrapper, and "kind" is NULL. The cluster is then upgraded.

Right: the view has the row's kind, as a new one does, or gives 55000.
CONTROL=1 starts with this release.
"""
import json
import os

from rig import Short, bar

SCHEMA = {"type": "struct", "fields": [{"type": "string", "field": "kind"}, {"type": "string", "field": "payload"}]}


def check(rig):
    rig.start_broker()
    options = "--nodes", 1, "--shards", 2, "--no-warm-up"
    cluster = rig.cluster().switch_to(None if os.environ.get("CONTROL") else rig.release("0.4.0")).up(*options)
    sql, kafka = cluster.session(), rig.producer()
    kafka.create("outbox")
    sql.query(rig.source("outbox", "kind text, payload jsonb"))
    sql.query("CREATE MATERIALIZED VIEW kinds AS SELECT count(*) AS events, count(kind) AS known FROM outbox")
    kafka.send("outbox", None, json.dumps({"schema": SCHEMA, "payload": {"kind": "paid", "payload": "note"}}).encode())
    sql.read("SELECT wait_for_offset('outbox', 0, 0)")

    sql = cluster.switch_to().up(*options).session()
    if not sql.refusal("TABLE kinds") and sql.read("SELECT events - known FROM kinds") != ["0"]:
        raise Short("the view has counted the event without its kind, and is not marked")
    return "the view is right or marked"


bar(check)

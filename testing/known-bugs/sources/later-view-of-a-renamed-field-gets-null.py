#!/usr/bin/env python3
"""A field is renamed while no view reads its column. A later view of that column gets NULL for the events since, with no error.

Four events of 100 are counted, of which the last two are of an Avro version that calls `amount` `total`. Then a view sums `amount`.
Right: that view is refused or marked, as a source's first view is. Wrong: its sum is short. CONTROL=1 makes it the first view.
"""
import json, os, re
from operatorlib import answer, refused, small
from rig import Registry, Short, bar, framed

FIELDS = {1: "amount", 2: "total"}
schema = lambda version: {"type": "record", "name": "Bill", "fields": [{"name": name, "type": "long"} for name in ("id", FIELDS[version])]}


class Schemas(Registry):
    def answer(self, tag, path):
        path = path.partition("?")[0]
        if found := re.fullmatch(r"/schemas/ids/(\d+)|/subjects/[^/]+-value/versions/(\d+|latest)", path):
            number = 2 if found[2] == "latest" else int(found[1] or found[2])
            return 200, {"schemaType": "AVRO", "id": number, "version": number, "schema": json.dumps(schema(number))}
        if re.fullmatch(r"/subjects/[^/]+-value/versions", path):
            return 200, [1, 2]
        return (200, ["."]) if path == "/contexts" else (200, ["AVRO"]) if path == "/schemas/types" else (404, {"error_code": 40401})


def check(rig):
    rig.start_broker()
    registry, sql, kafka = rig.start_registry(Schemas), small(rig).session(), rig.producer()
    kafka.create("bills")
    for version in 1, 1, 2, 2:
        kafka.send("bills", None, framed(version, schema(version), {"id": 1, FIELDS[version]: 100}))
    sql.query(rig.source("bills", "id bigint, amount bigint", format="avro", registry=registry + "/bills"))
    if not os.environ.get("CONTROL"):
        sql.query("CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM bills")
    rows = refused(sql, "CREATE MATERIALIZED VIEW revenue AS SELECT count(*), sum(amount) FROM bills") or answer(sql, "TABLE revenue", 0)
    if rows == ["4 | 200"]:
        raise Short(f"count and sum are {rows}, and the source's complaint is {sql.complaint('bills')}")
    return rows


bar(check)

#!/usr/bin/env python3
"""The advice of a stop at a field that has gone is followed as written, and the view still cannot be read.

- In Kafka Connect's JSON, `amount` becomes `total`, and the events have always had a field `shop` without a column. The error names `shop`.
  With a column for `total` and a view that reads both, the source stops again.
- In Avro, an upsert source gets the advised alias. It is marked as wrong, although it has read no event with `total`.
Right: each sum is 200. CONTROL=1 leaves `shop` and the envelope out.
"""
import json, os, re, time
from operatorlib import answer, small
from rig import Registry, Short, bar, framed, parts, until

CONTROL, FIELDS, LISTED = bool(os.environ.get("CONTROL")), {1: "amount", 2: "total"}, [1]
schema = lambda version: {"type": "record", "name": "Bill", "fields": [{"name": name, "type": "long"} for name in ("id", FIELDS[version])]}


class Schemas(Registry):
    def answer(self, tag, path):
        path = path.partition("?")[0]
        if found := re.fullmatch(r"/schemas/ids/(\d+)|/subjects/[^/]+-value/versions/(\d+|latest)", path):
            number = max(LISTED) if found[2] == "latest" else int(found[1] or found[2])
            return 200, {"schemaType": "AVRO", "id": number, "version": number, "schema": json.dumps(schema(number))}
        if re.fullmatch(r"/subjects/[^/]+-value/versions", path):
            return 200, LISTED
        return (200, ["."]) if path == "/contexts" else (200, ["AVRO"]) if path == "/schemas/types" else (404, {"error_code": 40401})


def connects(version):
    row = {"id": version, FIELDS[version]: 100, **({} if CONTROL else {"shop": 7})}
    return json.dumps({"schema": {"type": "struct", "fields": [{"field": name, "type": "int64"} for name in row]}, "payload": row}).encode()


def check(rig):
    rig.start_broker()
    registry, sql, kafka = rig.start_registry(Schemas), small(rig).session(), rig.producer()

    def trial(name, event, remedy, **options):
        kafka.create(name), kafka.send(name, b"1", event(1))
        sql.query(rig.source(name, "id bigint" + " PRIMARY KEY" * ("envelope" in options) + ", amount bigint", **options))
        sql.query(f"CREATE MATERIALIZED VIEW {name}_sum AS SELECT sum(amount) FROM {name}")
        kafka.send(name, b"2", event(2))
        print(error := until(lambda: sql.complaint(name), 30))
        [sql.refusal(statement) for statement in remedy(error)], time.sleep(5)
        if (rows := answer(sql, f"TABLE {name}_sum", 0)) != ["200"]:
            raise Short(f"the view gives {rows}")
        return rows

    def avros(version):
        LISTED[:] = range(1, version + 1)
        return framed(version, schema(version), {"id": version, FIELDS[version]: 100})

    read_both = ["ALTER SOURCE bills ADD COLUMN total bigint", "CREATE OR REPLACE MATERIALIZED VIEW bills_sum AS SELECT sum(coalesce(amount, total)) FROM bills", "ALTER SOURCE bills RESUME"]
    return parts({"json": lambda: trial("bills", connects, lambda _: read_both),
                  "avro": lambda: trial("prices", avros, lambda error: re.findall("ALTER SOURCE .*?RESUME", error)[:1], format="avro", registry=registry + "/prices",
                                        **({} if CONTROL else {"envelope": "upsert"}))})


bar(check)

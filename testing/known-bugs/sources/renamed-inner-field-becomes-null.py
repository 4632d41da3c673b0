#!/usr/bin/env python3
"""A field inside a nested message or record is renamed as its format prescribes, and a view's sum silently leaves out the later events.

A view sums price ->> 'cents' over four events of 100. The last two are of a version that calls the field `amount`: under the same number in
Protobuf, and with an alias in Avro. Right: 400, or a stop or a refusal. CONTROL=1 renames the outer field `price` instead.
"""
import json, os, re, struct, time
from rig import Registry, Short, SqlError, bar, framed, parts, until

NAMES = {1: ("price", "cents"), 2: ("cost", "cents") if os.environ.get("CONTROL") else ("price", "amount")}
KNOWN = {"avro": [1], "protobuf": [1]}


def schema(kind, version):
    outer, inner = NAMES[version]
    if kind == "protobuf":
        return f'syntax = "proto3"; package shop; message Bill {{ int64 id = 1; Money {outer} = 2; }} message Money {{ int64 {inner} = 1; }}'
    money = {"type": "record", "name": "Money", "fields": [{"name": inner, "type": "long", "aliases": list({"cents"} - {inner})}]}
    return json.dumps({"type": "record", "name": "Bill", "fields": [{"name": "id", "type": "long"}, {"name": outer, "type": money, "aliases": list({"price"} - {outer})}]})


class Schemas(Registry):
    def answer(self, tag, path):
        path = path.partition("?")[0]
        if found := re.fullmatch(r"/schemas/ids/(\d+)|/subjects/[^/]+-value/versions/(\d+|latest)", path):
            number = max(KNOWN[tag]) if found[2] == "latest" else int(found[1] or found[2])
            return 200, {"schemaType": tag.upper(), "id": number, "version": number, "schema": schema(tag, number)}
        if re.fullmatch(r"/subjects/[^/]+-value/versions", path):
            return 200, KNOWN[tag]
        return (200, ["."]) if path == "/contexts" else (200, [tag.upper()]) if path == "/schemas/types" else (404, {"error_code": 40401})


def event(kind, version):
    if kind == "protobuf":
        return struct.pack(">bi", 0, version) + bytes([0, 8, 1, 18, 2, 8, 100])
    return framed(version, json.loads(schema(kind, version)), {"id": 1, NAMES[version][0]: {NAMES[version][1]: 100}})


def check(rig):
    rig.start_broker()
    registry, sql, kafka = rig.start_registry(Schemas), rig.cluster().up("--nodes", 1, "--shards", 2, "--no-warm-up").session(), rig.producer()

    def trial(kind):
        kafka.create(kind)
        sql.query(rig.source(kind, "id bigint, price jsonb", format=kind, on_error="stop", registry=f"{registry}/{kind}"))
        sql.query(f"CREATE MATERIALIZED VIEW sum_{kind} AS SELECT count(*) AS n, sum((price ->> 'cents')::bigint) FROM {kind}")
        try:
            for count, version in enumerate((1, 1, 2, 2), 1):
                KNOWN[kind] = [1, 2][:version]
                kafka.send(kind, None, event(kind, version))
                until(lambda: sql.read(f"SELECT n FROM sum_{kind}") == [str(count)], 15)
            time.sleep(5)
            rows, complaint = sql.read(f"TABLE sum_{kind}"), sql.complaint(kind)
        except SqlError as error:
            if error.code not in ("55000", "57P03"):
                raise
            return error
        if rows != ["4 | 400"] and not complaint:
            raise Short(f"count and sum are {rows}, with no error")
        return complaint or rows

    return parts({kind: lambda kind=kind: trial(kind) for kind in KNOWN})


bar(check)

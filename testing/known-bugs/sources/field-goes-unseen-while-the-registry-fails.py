#!/usr/bin/env python3
"""A renamed field becomes NULL in silence if the registry cannot list the subject just when its first event comes.

A view sums `amount` over four events of 100, of which the last two are of a version that calls it `total`. For 3 s around the first of those,
the registry gives schemas by id, but answers questions about the subject with 500, or lists only the old version, as a follower that trails does.
Right: the source waits and then stops, or the view is marked. Wrong: the view has a short sum, with no error. CONTROL=1 leaves the fault out.
"""
import json, os, re, time
from operatorlib import answer, small
from rig import Registry, Short, bar, framed, parts

FIELDS, LISTED, FAILING = {1: "amount", 2: "total"}, {"failing": [1], "lagging": [1]}, set()
schema = lambda version: {"type": "record", "name": "Bill", "fields": [{"name": name, "type": "long"} for name in ("id", FIELDS[version])]}


class Schemas(Registry):
    def answer(self, tag, path):
        path = path.partition("?")[0]
        if tag in FAILING and path.startswith("/subjects"):
            return 500, {"error_code": 50001}
        if found := re.fullmatch(r"/schemas/ids/(\d+)|/subjects/[^/]+-value/versions/(\d+|latest)", path):
            number = max(LISTED[tag]) if found[2] == "latest" else int(found[1] or found[2])
            return 200, {"schemaType": "AVRO", "id": number, "version": number, "schema": json.dumps(schema(number))}
        if re.fullmatch(r"/subjects/[^/]+-value/versions", path):
            return 200, LISTED[tag]
        return (200, ["."]) if path == "/contexts" else (200, ["AVRO"]) if path == "/schemas/types" else (404, {"error_code": 40401})


def check(rig):
    rig.start_broker()
    registry, sql, kafka = rig.start_registry(Schemas), small(rig).session(), rig.producer()

    def trial(name):
        send = lambda version: [kafka.send(name, None, framed(version, schema(version), {"id": 1, FIELDS[version]: 100})) for _ in range(2)]
        kafka.create(name), send(1)
        sql.query(rig.source(name, "id bigint, amount bigint", format="avro", registry=f"{registry}/{name}"))
        sql.query(f"CREATE MATERIALIZED VIEW {name}_sum AS SELECT count(*), sum(amount) FROM {name}")
        if os.environ.get("CONTROL"):
            LISTED[name] = [1, 2]
        elif name == "failing":
            FAILING.add(name)
        send(2), time.sleep(3)
        FAILING.clear(), LISTED.update({name: [1, 2]}), time.sleep(10)
        rows = answer(sql, f"TABLE {name}_sum", 0)
        if rows == ["4 | 200"]:
            raise Short(f"count and sum are {rows}, and the source's complaint is {sql.complaint(name)}")
        return rows

    return parts({name: lambda name=name: trial(name) for name in list(LISTED)})


bar(check)

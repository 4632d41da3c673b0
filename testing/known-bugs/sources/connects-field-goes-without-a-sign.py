#!/usr/bin/env python3
"""In Kafka Connect's JSON, a field that a view reads becomes NULL in silence if it is dropped, or if its column came from ADD COLUMN and it is renamed.

Right: the source stops. Wrong: the view has a short sum, with no error. CONTROL=1 renames the field of a column that the source was created with.
"""
import json, os, time
from operatorlib import answer, small
from rig import Short, bar, parts


def event(**row):
    return json.dumps({"schema": {"type": "struct", "fields": [{"field": name, "type": "int64"} for name in row]}, "payload": row}).encode()


def check(rig):
    rig.start_broker()
    sql, kafka = small(rig).session(), rig.producer()

    def trial(name, is_added, later):
        kafka.create(name), kafka.send(name, None, event(id=1, amount=100))
        sql.query(rig.source(name, "id bigint" + ", amount bigint" * (not is_added)))
        if is_added:
            sql.query(f"ALTER SOURCE {name} ADD COLUMN amount bigint")
        sql.query(f"CREATE MATERIALIZED VIEW {name}_sum AS SELECT count(*), sum(amount) FROM {name}")
        kafka.send(name, None, event(id=2, **later)), time.sleep(6)
        if (rows := answer(sql, f"TABLE {name}_sum", 0)) == ["2 | 100"]:
            raise Short(f"count and sum are {rows}, with no error")
        return rows

    if os.environ.get("CONTROL"):
        return trial("renamed", False, {"total": 100})
    return parts({"dropped": lambda: trial("dropped", False, {}), "added": lambda: trial("added", True, {"total": 100})})


bar(check)

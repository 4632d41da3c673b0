#!/usr/bin/env python3
"""In Kafka Connect's JSON, the field of a source's only column is renamed, and becomes NULL in silence.

An upsert source has a key, which is in the record's key, and `amount`. Another source has just `amount`, of events with an id.
The second event's schema lacks `amount`, and has `total`. Right: the source stops, as the manual says. Wrong: the view has NULL, with no error.
CONTROL=1 gives the events and the sources a further column.
"""
import json, os, time
from operatorlib import answer, small
from rig import Short, bar, parts

MORE = {"shop": 7} if os.environ.get("CONTROL") else {}


def event(**row):
    return json.dumps({"schema": {"type": "struct", "fields": [{"field": name, "type": "int64"} for name in row]}, "payload": row}).encode()


def check(rig):
    rig.start_broker()
    sql, kafka = small(rig).session(), rig.producer()

    def trial(name, columns, others, **options):
        kafka.create(name), kafka.send(name, b"1", event(amount=100, **others, **MORE))
        sql.query(rig.source(name, columns + ", shop bigint" * bool(MORE), **options))
        sql.query(f"CREATE MATERIALIZED VIEW {name}_sum AS SELECT count(*), sum(amount) FROM {name}")
        kafka.send(name, b"2", event(total=100, **others, **MORE)), time.sleep(6)
        rows = answer(sql, f"TABLE {name}_sum", 0)
        if rows == ["2 | 100"]:
            raise Short(f"count and sum are {rows}, and the source's complaint is {sql.complaint(name)}")
        return rows

    return parts({"upserts": lambda: trial("prices", "id bigint PRIMARY KEY, amount bigint", {}, envelope="upsert"), "events": lambda: trial("bills", "amount bigint", {"id": 1})})


bar(check)

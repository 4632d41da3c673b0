#!/usr/bin/env python3
"""In Kafka Connect's JSON, an inner field is renamed that only a view of a view names. It becomes NULL in silence.

Right: the source stops. CONTROL=1 has the view read the source.
"""
from decoderlib import CONTROL, Bench
from rig import bar


def event(field, n):
    price = {"field": "price", "type": "struct", "fields": [{"field": field, "type": "int64"}]}
    return n, {"schema": {"type": "struct", "fields": [price]}, "payload": {"price": {field: n}}}


def check(rig):
    bench = Bench(rig)
    bench.send("bills", event("cents", 1))
    bench.sql.query(rig.source("bills", "price jsonb"))
    bench.sql.query("CREATE MATERIALIZED VIEW prices AS SELECT price FROM bills")
    bench.sql.query(f"CREATE MATERIALIZED VIEW bills_view AS SELECT sum((price ->> 'cents')::int) FROM {'bills' if CONTROL else 'prices'}")
    bench.send("bills", event("amount", 10))
    return bench.stops_or_gives("bills", ["11"])


bar(check)

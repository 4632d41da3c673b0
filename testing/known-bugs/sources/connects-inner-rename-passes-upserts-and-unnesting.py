#!/usr/bin/env python3
"""In Kafka Connect's JSON, an inner field that a view names is renamed. It becomes NULL in silence if the source upserts, or the field is in an array.

Right: the source stops. CONTROL=1 has a source that appends, and a view that takes a field of an object.
"""
from decoderlib import CONTROL, Bench
from rig import bar, parts


def schema(value):
    if isinstance(value, dict):
        return {"type": "struct", "fields": [{"field": name, **schema(inner)} for name, inner in value.items()]}
    return {"type": "array", "items": schema(value[0])} if isinstance(value, list) else {"type": "int64"}


def check(rig):
    bench = Bench(rig)

    def trial(name, view, key="", **options):
        first, second = ({"id": n, "price": {field: n}, "lines": [{field: n}]} for field, n in (("cents", 1), ("amount", 10)))
        bench.send(name, (1, {"schema": schema(first), "payload": first}))
        bench.create(name, f"id int {key}, price jsonb, lines jsonb", view.format(name), **options)
        bench.send(name, (10, {"schema": schema(second), "payload": second}))
        return bench.stops_or_gives(name, ["11"])

    path = "SELECT sum((price ->> 'cents')::int) FROM {}"
    if CONTROL:
        return trial("appended", path)
    return parts({"upserts": lambda: trial("upserts", path, "PRIMARY KEY", envelope="upsert"),
                  "indexed": lambda: trial("indexed", "SELECT sum((lines -> 0 ->> 'cents')::int) FROM {}"),
                  "unnested": lambda: trial("unnested", "SELECT sum((l ->> 'cents')::int) FROM {}, jsonb_array_elements(lines) l")})


bar(check)

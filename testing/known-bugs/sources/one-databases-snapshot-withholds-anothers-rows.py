#!/usr/bin/env python3
"""Two databases with disjoint keys send flattened events to one topic, with no field that names them. One's snapshot withholds all of the other's rows.

Right: the sum is 4. CONTROL=1 adds the field db.
"""
from decoderlib import CONTROL, Bench, snapshot
from rig import Short, bar


def flattened(key, event):
    source = event["source"]
    added = {"op": "r", "ts_ms": event["ts_ms"], "source_ts_ms": source["ts_ms"], "source_snapshot": source["snapshot"], "lsn": source["lsn"], "txId": source["txId"]}
    return key, {**event["after"], **{"__" + name: value for name, value in added.items()}, **({"__db": source["db"]} if CONTROL else {})}


def check(rig):
    bench = Bench(rig)
    bench.send("stock", *(flattened(*each) for each in snapshot([1, 2], 100, db="east")))
    bench.create("stock", "id int PRIMARY KEY, n int", "SELECT sum(n) FROM stock", envelope="upsert", on_default_value="accept")
    bench.send("stock", *(flattened(*each) for each in snapshot([11, 12], 900, db="west")))
    if (rows := bench.answer("stock")) != ["4"]:
        raise Short(rows)
    return rows


bar(check)

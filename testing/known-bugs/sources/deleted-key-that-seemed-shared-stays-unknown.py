#!/usr/bin/env python3
"""A second snapshot lacks key 1. Later one transaction inserts and deletes that key, which is not deferrable. A new source reads all this at once.

The view then fails, and neither the advised incremental snapshot, nor a whole one, nor a tombstone ends that.
Right: the sum is 2 after those. CONTROL=1 deletes the key in a transaction of its own.
"""
from decoderlib import CONTROL, Bench, change, snapshot
from rig import Short, bar


def check(rig):
    bench = Bench(rig)
    bench.send("stock", *snapshot([1, 2, 3], 100), *snapshot([2, 3], 200), change("c", 1, 301, 300), change("d", 1, 302, 302 if CONTROL else 300), (1, None))
    bench.create("stock", "id int PRIMARY KEY, n int", "SELECT sum(n) FROM stock", envelope="debezium", on_default_value="accept")
    print(bench.answer("stock"))
    bench.send("stock", *(change("r", key, 400, snapshot="incremental") for key in (2, 3)), *snapshot([2, 3], 500))
    print(bench.answer("stock"))
    bench.send("stock", (1, None))
    if (rows := bench.answer("stock")) != ["2"]:
        raise Short(f"after two snapshots and a tombstone: {rows}")
    return rows


bar(check)

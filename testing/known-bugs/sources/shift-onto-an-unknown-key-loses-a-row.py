#!/usr/bin/env python3
"""A filtered snapshot leaves keys 1 and 2 unknown. SET id = id + 1 under a deferrable key then ends the doubt, and loses the new row 2.

Right: the view counts 4 rows, or fails. CONTROL=1 leaves the second snapshot out.
"""
from decoderlib import CONTROL, Bench, change, snapshot
from rig import Short, bar


def check(rig):
    bench = Bench(rig)
    bench.send("stock", *snapshot([1, 2, 5, 6], 100))
    bench.create("stock", "id int PRIMARY KEY, n int", "SELECT sum(n) FROM stock", envelope="debezium", on_default_value="accept")
    bench.send("stock", *[] if CONTROL else snapshot([5, 6], 200))
    print(bench.answer("stock"))
    bench.send("stock", change("d", 1, 301, 300), (1, None), change("c", 2, 301, 300), change("d", 2, 302, 300), (2, None), change("c", 3, 302, 300))
    if (rows := bench.answer("stock")) == ["3"]:
        raise Short(f"the sum is {rows} instead of 4, with no error")
    return rows


bar(check)

#!/usr/bin/env python3
"""A database is restored under another name, and Debezium takes the advised snapshot into the same topic. A row that it lacks is still served.

PostgreSQL's topics do not have the database in their names. Right: the row goes, or is unknown. CONTROL=1 keeps the name.
"""
from decoderlib import CONTROL, Bench, snapshot
from rig import Short, bar


def check(rig):
    bench = Bench(rig)
    bench.send("stock", *snapshot([1, 2, 3], 200))
    bench.create("stock", "id int PRIMARY KEY, n int", "SELECT sum(n) FROM stock", envelope="debezium", on_default_value="accept")
    bench.send("stock", *snapshot([2, 3], 150, db="shop" if CONTROL else "shop_restored"))
    if (rows := bench.answer("stock")) == ["3"]:
        raise Short(f"the sum is {rows} instead of 2, with no error")
    return rows


bar(check)

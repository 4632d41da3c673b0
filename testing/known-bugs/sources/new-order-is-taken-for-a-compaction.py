#!/usr/bin/env python3
"""A small file of new orders is refused as a compaction's output, if the source does not declare their id and the rest has occurred before.

Right: the view counts the fourth order, as in release 0.6.0. CONTROL=1 declares order_id.
"""
from historylib import CONTROL, files_source, parquet
from rig import Short, bar, until


def check(rig):
    lake = rig.folder / "lake"
    parquet(lake / "1.parquet", {"order_id": [1, 2, 3], "shop": ["x", "y", "z"], "price": [5, 10, 20]})
    sql = rig.cluster().up("--nodes", 1).session()
    sql.query(files_source("orders", "order_id bigint, " * CONTROL + "shop text, price bigint", lake))
    sql.query("CREATE MATERIALIZED VIEW revenue AS SELECT sum(price) FROM orders")
    parquet(lake / "2.parquet", {"order_id": [4], "shop": ["y"], "price": [10]})
    if not until(lambda: sql.read("TABLE revenue") == ["45"], 20):
        raise Short(f"the view has {sql.read('TABLE revenue')[0]} of 45: {sql.read('SELECT error FROM tidemark.sources')[0]}")
    return "the new order counts"


bar(check)

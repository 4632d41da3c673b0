#!/usr/bin/env python3
"""A skipped Parquet file bars plain backfills if it and the next file of its partition have many scattered rejections.

Right: a new view has the other file's rows. Wrong: 55000, "would count events that source orders has rejected".
CONTROL=1 gives each file a partition of its own.
"""
from historylib import CONTROL, expect, files_source, parquet, refused
from rig import Short, bar


def check(rig):
    lake = rig.folder / "lake"
    for file in range(2):
        ids = range(1000 * file, 1000 * (file + 1))
        parquet(lake / f"{file}.parquet", {"id": list(ids), "price": ["n/a" if i % 10 == 0 else "1" for i in ids]})
    sql = rig.cluster().up("--nodes", 1).session()
    sql.query(files_source("orders", "id bigint, price bigint", lake, on_error="reject", partitions=2 if CONTROL else 1))
    sql.query("CREATE MATERIALIZED VIEW revenue AS SELECT sum(price) FROM orders")
    sql.query("ALTER SOURCE orders SET (skip_files = '0.parquet')")
    if error := refused(sql, "CREATE MATERIALIZED VIEW again AS SELECT sum(price) FROM orders"):
        raise Short(error)
    expect(sql, "TABLE again", ["900"])
    return "the view has the other file's rows"


bar(check)

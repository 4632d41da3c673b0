#!/usr/bin/env python3
"""A compaction that sorts its rows into over eight files counts all of them twice, under a live view.

Steps: 60 files of 1,000 ids are counted. Then they are sorted by another key into 10 files, beside the inputs.
Right: the outputs are refused. CONTROL=1 makes 6 of them.
"""
import time

from historylib import CONTROL, files_source, parquet
from rig import Short, bar

ROWS, PARTS = 60_000, 6 if CONTROL else 10


def check(rig):
    lake, order = rig.folder / "lake", sorted(range(ROWS), key=lambda i: i * 2654435761 % 100003)
    for first in range(0, ROWS, 1000):
        parquet(lake / f"in{first}.parquet", {"id": range(first, first + 1000)})
    sql = rig.cluster().up("--nodes", 1).session()
    sql.query(files_source("orders", "id bigint", lake))
    sql.query("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM orders")
    for first in range(0, ROWS, ROWS // PARTS):
        parquet(lake / f"out{first}.parquet", {"id": order[first:first + ROWS // PARTS]})
    time.sleep(15)
    if (rows := sql.read("TABLE total")) != [str(ROWS)]:
        raise Short(f"the view counts {rows[0]} of {ROWS} rows, and the source's error is {sql.read('SELECT error FROM tidemark.sources')}")
    return "each row counts once"


bar(check)

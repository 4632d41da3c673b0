#!/usr/bin/env python3
"""Two of three files are merged, in a table without an id whose rows all recur in the third.

Right: the output is refused. Wrong: it counts too. CONTROL=1 gives each file shops of its own.
"""
import time

from historylib import CONTROL, files_source, parquet
from rig import Short, bar


def shops(file):
    return [10 * file * CONTROL + row % 7 for row in range(100 + 10 * file)]


def check(rig):
    lake, sql = rig.folder / "lake", rig.cluster().up("--nodes", 1).session()
    for file in range(3):
        parquet(lake / f"{file}.parquet", {"shop": shops(file)})
    sql.query(files_source("visits", "shop bigint", lake))
    sql.query("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM visits")
    parquet(lake / "merged.parquet", {"shop": shops(0) + shops(1)})
    time.sleep(12)
    if (rows := sql.read("TABLE total")) != ["330"]:
        raise Short(f"the view counts {rows[0]} of 330 rows")
    return "each row counts once"


bar(check)

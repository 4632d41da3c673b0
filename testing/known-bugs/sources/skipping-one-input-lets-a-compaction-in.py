#!/usr/bin/env python3
"""The error for a compaction's output names one input. Once just that is skipped, the output is read, and the other inputs' rows count twice.

Right: the output stays refused, or each row counts once. CONTROL=1 skips all three inputs.
"""
import time

from historylib import CONTROL, files_source, parquet, refused
from rig import Short, bar, until

VIEW = "CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT count(*) FROM orders"


def check(rig):
    lake = rig.folder / "lake"
    for file in range(3):
        parquet(lake / f"{file}.parquet", {"id": range(100 * file, 100 * file + 100)})
    sql = rig.cluster().up("--nodes", 1).session()
    sql.query(files_source("orders", "id bigint", lake)), sql.query(VIEW)
    parquet(lake / "merged.parquet", {"id": range(300)})
    if not until(lambda: "/0.parquet" in sql.read("SELECT error FROM tidemark.sources")[0], 30):
        raise OSError("the output is not refused for 0.parquet")
    skipped = "0.parquet, 1.parquet, 2.parquet" if CONTROL else "0.parquet"
    if error := refused(sql, f"ALTER SOURCE orders SET (skip_files = '{skipped}')", VIEW):
        return f"refused: {error}"
    time.sleep(10)
    if (rows := sql.read("TABLE total")) != ["300"]:
        raise Short(f"the view counts {rows[0]} of 300 rows, and the source's error is {sql.read('SELECT error FROM tidemark.sources')}")
    return "each row counts once"


bar(check)

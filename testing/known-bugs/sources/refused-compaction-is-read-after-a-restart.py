#!/usr/bin/env python3
"""With expired_files = '*', a compaction's output stays refused after its inputs have gone, but only until a restart or a change of the source.

Right: it stays refused until the user decides, or the view is marked. CONTROL=1 leaves the restart out.
"""
import time

from historylib import CONTROL, files_source, parquet, refused
from rig import Short, bar, until


def check(rig):
    lake, cluster = rig.folder / "lake", rig.cluster().up("--nodes", 1)
    for file in range(2):
        parquet(lake / f"{file}.parquet", {"id": range(100 * file, 100 * file + 100)})
    sql = cluster.session()
    sql.query(files_source("orders", "id bigint", lake, expired_files="*"))
    sql.query("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM orders")
    parquet(lake / "merged.parquet", {"id": range(200)})
    if not until(lambda: "just the rows" in sql.read("SELECT error FROM tidemark.sources")[0], 30):
        raise OSError("the output is not refused")
    (lake / "0.parquet").unlink(), (lake / "1.parquet").unlink(), time.sleep(9)
    if not CONTROL:
        sql = cluster.switch_to().up("--nodes", 1).session()
    time.sleep(10)
    if not refused(sql, "TABLE total") and (rows := sql.read("TABLE total")) != ["200"]:
        raise Short(f"the view counts {rows[0]} of 200 rows, and the source's error is {sql.read('SELECT error FROM tidemark.sources')}")
    return "no row counts twice"


bar(check)

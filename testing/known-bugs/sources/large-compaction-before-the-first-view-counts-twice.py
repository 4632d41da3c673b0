#!/usr/bin/env python3
"""A source's first view begins while a compaction's inputs and its output, which has two parts, are both there.

Right: the view is refused, or has each row once. Wrong: it has each twice. CONTROL=1 has a tenth of the rows.
"""
from historylib import CONTROL, files_source, parquet, refused
from rig import Short, bar

ROWS = 120_000 if CONTROL else 1_200_000


def check(rig):
    lake = rig.folder / "lake"
    for part in range(4):
        parquet(lake / f"old/{part}.parquet", {"id": list(range(part * ROWS // 4, (part + 1) * ROWS // 4))})
    for part in range(2):
        parquet(lake / f"merged/{part}.parquet", {"id": list(range(part, ROWS, 2))})
    sql = rig.cluster().up("--nodes", 1).session()
    sql.query(files_source("orders", "id bigint", lake))
    if error := refused(sql, "CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM orders"):
        return error
    if (count := sql.read("TABLE counted")) != [str(ROWS)]:
        raise Short(f"the view counts {count[0]} of {ROWS} rows")
    return "each row counts once"


bar(check)

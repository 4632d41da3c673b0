#!/usr/bin/env python3
"""A file is refused for a value that is too large for an added column, and its advice to widen that fails with the same error.

Right: the column is widened, and the view has the value. CONTROL=1 declares the column with the source.
"""
from historylib import CONTROL, expect, files_source, parquet, refused
from rig import Short, bar, until


def check(rig):
    lake = rig.folder / "lake"
    parquet(lake / "1.parquet", {"id": [1], "amount": [5]})
    sql = rig.cluster().up("--nodes", 1).session()
    sql.query(files_source("orders", "id int" + ", amount int" * CONTROL, lake))
    if not CONTROL:
        sql.query("ALTER SOURCE orders ADD COLUMN amount int")
    sql.query("CREATE MATERIALIZED VIEW total AS SELECT sum(amount) FROM orders")
    parquet(lake / "2.parquet", {"id": [2], "amount": [2 ** 40]})
    if not until(lambda: "widen the column" in sql.read("SELECT error FROM tidemark.sources")[0], 30):
        raise OSError("the file is not refused")
    if error := refused(sql, "ALTER SOURCE orders ALTER COLUMN amount TYPE bigint"):
        raise Short(error)
    expect(sql, "TABLE total", [str(5 + 2 ** 40)])
    return "the view has the value"


bar(check)

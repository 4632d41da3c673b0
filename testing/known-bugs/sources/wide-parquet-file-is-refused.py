#!/usr/bin/env python3
"""A node of 1 GiB reads a Parquet file of 90 numeric columns in plain pages of 1 MiB, as pyarrow writes by default.

Right: a view over all columns has every row. Wrong: 55000. CONTROL=1 reads 10 of the columns.
"""
from historylib import CONTROL, expect, files_source, parquet, refused
from rig import Short, bar

NAMES, ROWS = [f"c{number}" for number in range(90)], 130_000


def check(rig):
    lake = rig.folder / "lake"
    parquet(lake / "wide.parquet", {name: [1] * ROWS for name in NAMES})
    sql = rig.cluster().up("--nodes", 1).session()
    sql.query(files_source("metrics", ", ".join(f"{name} bigint" for name in NAMES), lake))
    sums = ", ".join(f"sum({name}) AS {name}" for name in NAMES[:10 if CONTROL else None])
    if error := refused(sql, f"CREATE MATERIALIZED VIEW sums AS SELECT {sums} FROM metrics"):
        raise Short(error)
    expect(sql, "SELECT c0 FROM sums", [str(ROWS)])
    return "the view has every row"


bar(check)

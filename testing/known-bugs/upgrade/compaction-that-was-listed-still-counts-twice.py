#!/usr/bin/env python3
"""A compaction's output that release 0.6.0 has listed beside its inputs counts twice after the upgrade, also in new views.

Right: 55000, or each row once. CONTROL=1 writes the output after the upgrade.
"""
from historylib import CONTROL, files_source, parquet, refused
from rig import Short, bar


def check(rig):
    lake, cluster = rig.folder / "lake", rig.cluster().switch_to(rig.release("0.6.0")).up("--nodes", 1)
    for name, ids in [("0", range(100)), ("1", range(100, 200)), ("merged", range(200))][:2 if CONTROL else 3]:
        parquet(lake / f"{name}.parquet", {"id": ids})
    sql = cluster.session()
    sql.query(files_source("orders", "id bigint", lake))
    sql.query("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM orders")
    sql = cluster.switch_to().up("--nodes", 1).session()
    if CONTROL:
        parquet(lake / "merged.parquet", {"id": range(200)})
    if not refused(sql, "CREATE MATERIALIZED VIEW again AS SELECT sum(1) FROM orders") and (rows := sql.read("TABLE again")) != ["200"]:
        raise Short(f"a new view counts {rows[0]} of 200 rows")
    return "no new view counts a row twice"


bar(check)

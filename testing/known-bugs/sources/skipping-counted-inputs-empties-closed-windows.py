#!/usr/bin/env python3
"""Under a watermark, a rewrite that adds a row is read, as late. Its inputs are then skipped, and the view is replaced.

Right: the closed windows are as before, or a statement is refused. CONTROL=1 skips the rewrite instead.
"""
import time

from historylib import CONTROL, expect, files_source, parquet, refused
from rig import Short, bar

MINUTE = 60_000_000
VIEW = """CREATE OR REPLACE MATERIALIZED VIEW hourly AS SELECT window_start, count(*) AS n
          FROM TUMBLE(orders, ts, INTERVAL '1 hour') GROUP BY window_start EMIT ON WINDOW CLOSE"""


def check(rig):
    lake, sql = rig.folder / "lake", rig.cluster().up("--nodes", 1).session()
    for hour in range(3):
        parquet(lake / f"{hour}.parquet", {"ts": [(60 * hour + minute) * MINUTE for minute in range(60)]})
    sql.query(files_source("orders", "ts timestamptz, WATERMARK FOR ts AS ts - INTERVAL '1 minute'", lake, partitions=1))
    sql.query(VIEW)
    expect(sql, "SELECT n FROM hourly", ["60", "60"])
    parquet(lake / "merged.parquet", {"ts": [1] + [minute * MINUTE for minute in range(120)]})
    time.sleep(10)
    skipped = "merged.parquet" if CONTROL else "0.parquet, 1.parquet"
    if error := refused(sql, f"ALTER SOURCE orders SET (skip_files = '{skipped}')", VIEW):
        return f"refused: {error}"
    time.sleep(5)
    if (rows := sql.read("SELECT n FROM hourly")) != ["60", "60"]:
        raise Short(f"the view has {len(rows)} of its 2 closed windows")
    return "the view has its closed windows"


bar(check)

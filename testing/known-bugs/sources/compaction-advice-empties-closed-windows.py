#!/usr/bin/env python3
"""The advice for a compaction's output takes the compacted files' rows out of a view that skips late events, for good.

Steps: three hourly files under a watermark, and a view with EMIT ON WINDOW CLOSE. The first two are merged, and the output is refused.
As advised, the old files are skipped and the view is replaced. The output's rows are then all late.
Right: the closed windows are as before, or a statement is refused. CONTROL=1 takes the other advice, and skips the output.
"""
import time

from historylib import CONTROL, expect, files_source, parquet, refused
from rig import Short, bar, until

HOUR = 3_600_000_000
VIEW = """CREATE OR REPLACE MATERIALIZED VIEW hourly AS SELECT window_start, count(*) AS n
          FROM TUMBLE(orders, ts, INTERVAL '1 hour') GROUP BY window_start EMIT ON WINDOW CLOSE"""


def hours(*numbers):
    return {"ts": [hour * HOUR + minute * HOUR // 60 for hour in numbers for minute in range(60)]}


def check(rig):
    lake = rig.folder / "lake"
    for hour in range(3):
        parquet(lake / f"{hour}.parquet", hours(hour))
    sql = rig.cluster().up("--nodes", 1).session()
    sql.query(files_source("orders", "ts timestamptz, WATERMARK FOR ts AS ts - INTERVAL '1 minute'", lake, partitions=1))
    sql.query(VIEW)
    expect(sql, "SELECT n FROM hourly", ["60", "60"])
    parquet(lake / "merged.parquet", hours(0, 1))
    until(lambda: sql.read("SELECT error FROM tidemark.sources") != ["NULL"], 30)
    skipped = "merged.parquet" if CONTROL else "0.parquet, 1.parquet"
    if error := refused(sql, f"ALTER SOURCE orders SET (skip_files = '{skipped}')", VIEW):
        return f"refused: {error}"
    time.sleep(10)
    if (rows := sql.read("SELECT n FROM hourly")) != ["60", "60"]:
        raise Short(f"the view has {len(rows)} of its 2 closed windows, and the source's error is {sql.read('SELECT error FROM tidemark.sources')}")
    return "the view has its closed windows"


bar(check)

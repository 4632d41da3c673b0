#!/usr/bin/env python3
"""Checks that copies of a cluster count each row of a Parquet source once, wherever in the reading their backup was made.

Files of many row groups arrive while single copies and a continuous backup are taken, and a backfill runs. Each is restored paused on another number of nodes.
There the view must match the offsets, stay still, and after RESUME reach the files' totals, as must a new view. Before the last restore, the folder is away, and returns as a copy.
Run it as testing/known-bugs/README.md says. It takes about three minutes.
"""
import datetime, shutil, threading, time

from operatorlib import backed_up, expect, files_source, parquet, small
from rig import Short, bar, until

FILES, GROUPS, ROWS = 12, 20, 10000
TOTALS = "SELECT sum(n), sum(total) FROM "
BY_KEY = "AS SELECT id % 200000 AS k, count(*) AS n, sum(id) AS total FROM orders GROUP BY 1"


def check(rig):
    lake, count = rig.folder / "lake", FILES * GROUPS * ROWS
    for file in range(FILES):
        parquet(rig.folder / f"made/{file}.parquet", *({"id": range((file * GROUPS + g) * ROWS, (file * GROUPS + g + 1) * ROWS)} for g in range(GROUPS)))
    lake.mkdir(), (rig.folder / "made/0.parquet").rename(lake / "0.parquet")
    original, right = small(rig, nodes=2), [f"{count} | {count * (count - 1) // 2}"]
    sql, url, points = original.session(), f"file://{rig.folder}/backup", []
    sql.query(files_source("orders", "id bigint", lake, partitions=3, expired_files="*"))
    sql.query(f"CREATE MATERIALIZED VIEW v {BY_KEY}")
    sql.query(f"CREATE BACKUP offsite WITH (url = '{url}')"), backed_up(sql)
    for step, files in enumerate([range(1, 6), range(6, FILES)]):
        before = sql.read("SELECT sum(next_offset) FROM tidemark.source_offsets")
        for file in files:
            (rig.folder / f"made/{file}.parquet").rename(lake / f"{file}.parquet")
        until(lambda: sql.read("SELECT sum(next_offset) FROM tidemark.source_offsets") != before, 30, 0.01)
        epoch = sql.read("SELECT pin_epoch()")[0]
        threading.Thread(target=original.session().refusal, args=[f"CREATE MATERIALIZED VIEW b{step} {BY_KEY}"], daemon=True).start()
        made = original.tidemark("backup", "--gateway", f"127.0.0.1:{original.port}", "--dir", rig.folder / f"copy{step}", "--epoch", epoch)
        if made.returncode:
            raise OSError(made.stderr)
        points += [[rig.folder / f"copy{step}"], [url, "--at", datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")]]
    expect(sql, TOTALS + "v", right, 60), backed_up(sql), original.down()
    for number, point in enumerate(points):
        if is_last := number == len(points) - 1:
            lake.rename(rig.folder / "away"), lake.mkdir()
        copy = small(rig, "--restore", *point, "--paused", nodes=1 + 2 * (number == 0))
        sql = copy.session()
        seen = sql.read(TOTALS + "v")
        time.sleep(5)
        if sql.read(TOTALS + "v") != seen or [seen[0].split()[0]] != sql.read("SELECT sum(next_offset) FROM tidemark.source_offsets"):
            raise Short(f"{point}: the paused view has moved from {seen}, or differs from its offsets")
        sql.query("ALTER SOURCE orders RESUME")
        if is_last:
            time.sleep(6), shutil.copytree(rig.folder / "away", lake, copy_function=shutil.copy, dirs_exist_ok=True), time.sleep(10)
        if not until(lambda: sql.read(TOTALS + "v") == right, 40):
            raise Short(f"{point}: from {seen} to {sql.read(TOTALS + 'v')}, not {right}: {sql.read('TABLE tidemark.sources')}")
        error = sql.refusal(f"CREATE MATERIALIZED VIEW fresh {BY_KEY}")
        if not error and sql.read(TOTALS + "fresh") != right:
            raise Short(f"{point}: a new view has {sql.read(TOTALS + 'fresh')}")
        print(f"{point}: right from {seen}; a new view: {error or 'right'}", flush=True)
        copy.down()
    return "all copies are exact"


bar(check)

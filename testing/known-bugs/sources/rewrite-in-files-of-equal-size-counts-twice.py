#!/usr/bin/env python3
"""A rewrite whose files are no larger than its inputs counts twice if one look finds both, as the first does.

Steps: a file is compressed anew beside its original, and two files are dealt anew into two. Then the source is made.
Right: 55000, or each row once. CONTROL=1 adds the rewrites after the first view, and they are refused.
"""
import gzip, time

from historylib import CONTROL, files_source, parquet, refused
from rig import Short, bar


def check(rig):
    sql, wrong = rig.cluster().up("--nodes", 1).session(), []
    for name, inputs, outputs in ("compressed", [range(200)], [range(200)]), ("dealt", [range(100), range(100, 200)], [range(0, 200, 2), range(1, 200, 2)]):
        def write(prefix, files, lake=rig.folder / name, **options):
            for number, ids in enumerate(files):
                parquet(lake / f"{prefix}{number}.parquet", {"id": ids}, **options)

        write("old", inputs)
        if not CONTROL:
            write("new", outputs, codec=2, pack=gzip.compress)
        if refused(sql, files_source(name, "id bigint", rig.folder / name), f"CREATE MATERIALIZED VIEW {name}_rows AS SELECT count(*) FROM {name}"):
            continue
        if CONTROL:
            write("new", outputs, codec=2, pack=gzip.compress), time.sleep(10)
        if (rows := sql.read(f"TABLE {name}_rows")) != ["200"]:
            wrong.append(f"{name}: {rows[0]} rows of 200")
    if wrong:
        raise Short("; ".join(wrong))
    return "no row counts twice"


bar(check)

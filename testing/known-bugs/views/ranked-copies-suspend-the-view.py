#!/usr/bin/env python3
"""One small write suspends a view, because a top N of up to 1,000 rows makes all its output in one step.

Steps, on nodes of 1 GiB: one row of 100 kB meets 1,000 rows whose columns are not needed, under row_number() with LIMIT 1000.
Right: the 1,000 rows are worked off over several epochs.
"""
from rig import Short, SqlError, bar


def check(rig):
    sql = rig.cluster().up("--shards", 8, "--no-warm-up").session(0, 180)
    sql.query("CREATE TABLE p (id int PRIMARY KEY, cat int, d text); CREATE TABLE q (code int PRIMARY KEY, cat int)")
    sql.query("CREATE MATERIALIZED VIEW v AS SELECT d, row_number() OVER (ORDER BY d) r FROM p JOIN q USING (cat) ORDER BY d LIMIT 1000")
    sql.read("INSERT INTO q SELECT i, 1 FROM generate_series(1, 1000) i", 60)
    sql.read("INSERT INTO p SELECT 1, 1, repeat(md5('1'), 3200)", 60)
    try:
        rows = sql.read("SELECT count(*) FROM v", 90)
    except SqlError as error:
        raise Short(str(error))
    if rows != ["1000"]:
        raise Short(f"{rows} rows for 1000")
    return "the view followed"


bar(check)

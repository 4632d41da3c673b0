#!/usr/bin/env python3
"""The leader logs that a backup has begun. This runs DDL at that moment, which must not fail for it, and takes folders away."""
import time

from operatorlib import small
from rig import bar


def check(rig):
    cluster = small(rig)
    sql, other = cluster.session(), cluster.session()
    create = lambda name: f"CREATE BACKUP {name} WITH (url = 'file://{rig.folder}/{name}')"
    show = lambda: print(sql.read("SELECT name, state, error FROM tidemark.backups"), sorted(path.name for path in rig.folder.iterdir()))
    sql.read("CREATE TABLE t (id int PRIMARY KEY)"), sql.query("INSERT INTO t SELECT generate_series(1, 100000)")
    for i, ddl in enumerate(["CREATE TABLE u (id int)", "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t", "ALTER BACKUP b2 SET (keep = '1 hour')", "ALTER BACKUP b3 PAUSE", "CREATE ROLE r", "DROP BACKUP b5"]):
        sql.query(create(f"b{i}")), sql.query("BEGIN")
        print(ddl, sql.refusal(ddl), time.sleep(2), sql.refusal("COMMIT"))
    for i in range(15):
        print(other.refusal(create(f"c{i}")), other.refusal(f"ALTER BACKUP c{i} SET (keep = '1 hour')"), other.refusal(f"CREATE TABLE x{i} AS SELECT 1"), other.refusal(f"DROP BACKUP c{i}"))
    sql.query("ALTER BACKUP b0 PAUSE"), cluster.down()
    for i in range(4):
        (rig.folder / f"b{i}").rename(rig.folder / f"away{i}")
    sql = cluster.up().session()
    for ddl in ["ALTER BACKUP b0 RESUME", "ALTER BACKUP b1 SET (keep = '2 hours')", "ALTER BACKUP b2 SET (region = 'x')", "ALTER BACKUP b3 RESUME"]:
        print(ddl, sql.refusal(ddl))
    time.sleep(8), show()
    for i in range(4):
        (rig.folder / f"b{i}").exists() and print("made anew:", i, list((rig.folder / f"b{i}").rglob("*"))[:4])
    return "done"


bar(check)

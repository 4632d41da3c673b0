#!/usr/bin/env python3
"""A file is named in skip_files, and its view is replaced by the same query at once, up to 60 times.

Right: each replacement gives a view without the file's row.
"""
from rig import Short, SqlError, bar


def check(rig):
    sql, lake = rig.cluster().up("--no-warm-up").session(), rig.folder / "lake"
    sql.query(f"COPY (SELECT 1 AS id) TO 'file://{lake}' (FORMAT parquet)")
    view = "MATERIALIZED VIEW total AS SELECT count(*) FROM old"
    for turn in range(1, 61):
        sql.query(f"CREATE SOURCE old (id int) WITH (connector = 'files', url = 'file://{lake}', format = 'parquet')")
        sql.query(f"CREATE {view}")
        sql.query("ALTER SOURCE old SET (skip_files = '*')")
        sql.query(f"CREATE OR REPLACE {view}")
        try:
            rows = sql.read("TABLE total")
        except SqlError as error:
            rows = error
        if rows != ["0"]:
            raise Short(f"after replacement {turn} the view gives {rows}")
        sql.query("DROP SOURCE old CASCADE")
    return "each replacement left the file out"


bar(check)

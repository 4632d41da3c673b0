#!/usr/bin/env python3
"""A view that could be read gives 57P03 after its replacement, if its PostgreSQL source stands inside a large transaction.

Steps: the source stops at the last row of a large transaction, and is paused. Its view has the rows from before. Then the view is replaced.
Right: the new version has those rows too, or the replacement is refused and the old one stays. CONTROL=1 makes the transaction small. It needs PostgreSQL.
"""
from operatorlib import CONTROL, Postgres, answer, expect, refused, small
from rig import Short, bar


def check(rig):
    server, sql = Postgres(rig), small(rig).session()
    server.query("CREATE TABLE stock (id int PRIMARY KEY, tags int[]); INSERT INTO stock VALUES (1); CREATE PUBLICATION p FOR TABLE stock")
    server.follow(sql, "stock")
    sql.query("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM stock")
    server.query(f"INSERT INTO stock SELECT generate_series(2, {10 if CONTROL else 120000}); INSERT INTO stock VALUES (0, '{{{{1}},{{2}}}}')")
    expect(sql, "SELECT state FROM tidemark.sources", ["stopped"], 60)
    sql.query("ALTER SOURCE shop PAUSE")
    expect(sql, "TABLE total", ["1"])
    refused(sql, "CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT count(*) FROM stock WHERE id > 0")
    if (rows := answer(sql, "TABLE total")) != ["1"]:
        raise Short(f"after the replacement, the view gives {rows}")
    return "the view is still served"


bar(check)

#!/usr/bin/env python3
"""A table is renamed in PostgreSQL, and a view keeps its old name for old clients. The source stops, and its advice fails for ever.

Steps: rename the table, create the view, and sell through it. If the source stops, take the new snapshot that it advises.
Right: the table shows the sale, as in release 0.6.0. CONTROL=1 gives the view another name. It needs PostgreSQL.
"""
from operatorlib import CONTROL, Postgres, answer, small
from rig import Short, bar


def check(rig):
    server, sql = Postgres(rig), small(rig).session()
    server.query("CREATE TABLE stock (id int PRIMARY KEY, n int); INSERT INTO stock VALUES (1, 1); CREATE PUBLICATION p FOR TABLE stock")
    server.follow(sql, "stock")
    view = "other" if CONTROL else "stock"
    server.query(f"ALTER TABLE stock RENAME TO inventory; CREATE VIEW {view} AS TABLE inventory; UPDATE {view} SET n = 0")
    if (stop := server.catch_up(sql)) and (error := sql.refusal("ALTER SOURCE shop RESUME WITH (snapshot = 'again')")):
        raise Short(f"{stop}; that gives {error}")
    if (rows := answer(sql, "TABLE stock")) != ["1 | 0"]:
        raise Short(f"the table has {rows}")
    return "the table shows the sale"


bar(check)

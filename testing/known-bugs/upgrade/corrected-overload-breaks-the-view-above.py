#!/usr/bin/env python3
"""The upgrade corrects the overload in a plain view of release 0.4.0. Its column becomes a text, and a view that adds 1 to it fails.

Right: the view above can still be read. CONTROL=1 gives the right overload a number as its result.
"""
import os

from rig import Short, bar


def check(rig):
    cluster = rig.cluster()
    sql = cluster.switch_to(rig.release("0.4.0")).up("--nodes", 1, "--shards", 2, "--no-warm-up").session()
    for argument, result in ("int", "int"), ("bigint", "bigint" if os.environ.get("CONTROL") else "text"), ("numeric", "numeric"):
        sql.query(f"CREATE FUNCTION f({argument}) RETURNS {result} RETURN 1::{result}")
    sql.query("CREATE TABLE t (id int); INSERT INTO t VALUES (1)")
    sql.query("CREATE MATERIALIZED VIEW base AS SELECT id FROM t")
    sql.query("CREATE VIEW middle AS SELECT f(id) AS x, f(1.5) AS other FROM base")
    sql.query("CREATE VIEW top AS SELECT x + 1 AS y FROM middle")
    sql.query("CREATE OR REPLACE MATERIALIZED VIEW base AS SELECT id::bigint FROM t")
    before = sql.read("TABLE top")
    sql = cluster.switch_to().up().session()
    if error := sql.refusal("TABLE top"):
        raise Short(f"the view gave {before}, and now {error}")
    return sql.read("TABLE top")


bar(check)

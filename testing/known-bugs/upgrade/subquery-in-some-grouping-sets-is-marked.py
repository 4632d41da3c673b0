#!/usr/bin/env python3
"""A view of release 0.4.0 repeats a subquery in two of its three grouping sets, and does not show it. The cluster is then upgraded.

Right: the view gives the rows that it gave before. CONTROL=1 has the subquery in all three sets.
"""
import os

from rig import Short, bar

KEY = "(SELECT max(n) FROM u WHERE u.id = t.id)"


def check(rig):
    cluster = rig.cluster()
    sql = cluster.switch_to(rig.release("0.4.0")).up("--nodes", 1, "--shards", 2, "--no-warm-up").session()
    sql.query("CREATE TABLE t (id int, a int, b int); INSERT INTO t VALUES (1, 1, 1), (2, 1, 2)")
    sql.query("CREATE TABLE u (id int, n int); INSERT INTO u VALUES (1, 5), (2, 5)")
    last = KEY if os.environ.get("CONTROL") else ""
    query = f"SELECT a, b, count(*) FROM t GROUP BY GROUPING SETS (({KEY}, a), ({KEY}, b), ({last}))"
    sql.query(f"CREATE MATERIALIZED VIEW v AS {query}")
    before = sql.read("TABLE v ORDER BY a, b")
    sql = cluster.switch_to().up().session()
    if before != sql.read(f"{query} ORDER BY a, b"):
        raise OSError(f"the view was not right: {before}")
    if error := sql.refusal("TABLE v"):
        raise Short(f"the view rightly gave {before}, and now {error}")
    return sql.read("TABLE v")


bar(check)

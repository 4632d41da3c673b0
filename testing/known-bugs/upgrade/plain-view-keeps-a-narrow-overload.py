#!/usr/bin/env python3
"""A plain view of release 0.4.0 calls another overload than its own query, since its argument has become wider.

The right overload has been replaced since, and so looks younger than the view.

Right: after the upgrade, the view gives what its query gives. CONTROL=1 has the wider argument from the start.
"""
import os

from rig import Short, bar


def check(rig):
    cluster = rig.cluster()
    sql = cluster.switch_to(rig.release("0.4.0")).up("--nodes", 1, "--shards", 2, "--no-warm-up").session()
    for name in "int", "bigint", "numeric":
        sql.query(f"CREATE FUNCTION f({name}) RETURNS text RETURN '{name}'")
    sql.query("CREATE TABLE t (id int); INSERT INTO t VALUES (1)")
    query = "SELECT f(id), f(1.5) AS other FROM base"
    sql.query(f"CREATE MATERIALIZED VIEW base AS SELECT id::{'bigint' if os.environ.get('CONTROL') else 'int'} FROM t")
    sql.query(f"CREATE VIEW top AS {query}")
    sql.query("CREATE OR REPLACE MATERIALIZED VIEW base AS SELECT id::bigint FROM t")
    sql.query("CREATE OR REPLACE FUNCTION f(bigint) RETURNS text RETURN 'new bigint'")
    sql = cluster.switch_to().up().session()
    if sql.read("TABLE top") != sql.read(query):
        raise Short(f"the view gives {sql.read('TABLE top')}, and its query {sql.read(query)}")
    return sql.read("TABLE top")


bar(check)

#!/usr/bin/env python3
"""A view keeps the old rules for a zone that is named within a text, until it casts such a text again.

Steps: in release 0.3.0, on a JDK with the rules 2026a, a view groups by a text such as '2027-01-05 12:00 America/Vancouver' cast to
timestamptz. Upgrade.
Right: the view agrees with its query, or refuses the read with 55000.
"""
from rig import Short, SqlError, bar


def check(rig):
    cluster = rig.cluster()
    sql = cluster.switch_to(rig.release("0.3.0")).up("--nodes", 1, "--shards", 4).session()
    sql.query("CREATE TABLE t (id int PRIMARY KEY, at text)")
    sql.query("INSERT INTO t VALUES (1, '2027-01-05 12:00 America/Vancouver')")
    sql.query("CREATE MATERIALIZED VIEW v AS SELECT at::timestamptz, count(*) FROM t GROUP BY 1")
    sql = cluster.switch_to().up().session()
    try:
        if rows := sql.read("SELECT at FROM v EXCEPT SELECT at::timestamptz FROM t"):
            raise Short(f"only the view has {rows}")
    except SqlError as error:
        if error.code != "55000":
            raise
    return "no wrong row"


bar(check)

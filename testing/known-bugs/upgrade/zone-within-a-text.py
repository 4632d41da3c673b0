#!/usr/bin/env python3
"""A view does not notice new rules for a zone that is named within the text which it casts.

Steps: in release 0.3.0, on a JDK with the rules 2026a, a view groups by a text such as '2027-01-05 12:00 America/Vancouver' cast to
timestamptz. Upgrade, and delete the row.
Right: the view is empty, or refuses the read with 55000.
"""
from rig import Short, SqlError, bar


def check(rig):
    cluster = rig.cluster()
    sql = cluster.switch_to(rig.release("0.3.0")).up("--nodes", 1, "--shards", 4).session()
    sql.query("CREATE TABLE t (id int PRIMARY KEY, at text)")
    sql.query("INSERT INTO t VALUES (1, '2027-01-05 12:00 America/Vancouver')")
    sql.query("CREATE MATERIALIZED VIEW v AS SELECT at::timestamptz, count(*) FROM t GROUP BY 1")
    sql = cluster.switch_to().up().session()
    sql.read("DELETE FROM t")
    try:
        if rows := sql.read("TABLE v"):
            raise Short(f"the table is empty, and the view has {rows}")
    except SqlError as error:
        if error.code != "55000":
            raise
    return "no wrong row"


bar(check)

#!/usr/bin/env python3
"""A view whose zones come from a column, through a filter on now(), fails at new time zone rules, even if none of its zones has changed.

Steps: in release 0.3.0, on a JDK with the rules 2026a, a view counts by the day in each row's zone, which is Europe/Berlin. Upgrade.
Right: the view can be read.
"""
from rig import Short, bar


def check(rig):
    cluster = rig.cluster()
    sql = cluster.switch_to(rig.release("0.3.0")).up("--nodes", 1, "--shards", 4).session()
    sql.query("CREATE TABLE t (id int PRIMARY KEY, at timestamptz, z text)")
    sql.query("INSERT INTO t VALUES (1, '2027-01-05 07:30Z', 'Europe/Berlin')")
    sql.query("CREATE MATERIALIZED VIEW v AS SELECT (at AT TIME ZONE z)::date, count(*) FROM t WHERE at > now() - interval '9999 days' GROUP BY 1")
    sql = cluster.switch_to().up().session()
    sql.read("DELETE FROM t")
    if refusal := sql.refusal("TABLE v"):
        raise Short(f"Berlin's rules are the same, and yet: {refusal}")
    return "the view can be read"


bar(check)

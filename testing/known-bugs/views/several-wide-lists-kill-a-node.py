#!/usr/bin/env python3
"""Several partitions of a short top N kill a node, although each one's list is within the bound on a stored value.

Steps, on one node of 1 GiB: a view has the latest 48 rows of each of four keys. Rows of 512 kB are inserted, ten at a time.
Right: the node lives, and the view follows or is suspended. The death depends on timing, so there are several tries.
"""
import time

from rig import Short, SqlError, bar

TRIES = 6
RANKED = "SELECT *, row_number() OVER (PARTITION BY k ORDER BY id DESC) r FROM t"


def fill(cluster):
    sql = cluster.session(0, 60)
    sql.read("CREATE TABLE t (k int, id int PRIMARY KEY, w text)")
    sql.read(f"CREATE MATERIALIZED VIEW v AS SELECT k, id, w FROM ({RANKED}) x WHERE r <= 48")
    try:
        for first in range(0, 400, 10):
            sql.read(f"INSERT INTO t SELECT i % 4, i, repeat(md5(i::text), 16000) FROM generate_series({first}, {first + 9}) i")
            if "55000" in str(sql.refusal("SELECT count(*) FROM v")):
                break
        sql.read("SELECT count(*) FROM t")
    except (SqlError, OSError) as error:
        time.sleep(3)
        raise Short(f"after {first} rows: {cluster.deaths() or error}")


def check(rig):
    for _ in range(TRIES):
        cluster = rig.cluster().up("--shards", 4, "--no-warm-up", "--nodes", 1)
        fill(cluster)
        cluster.down()
    return "the nodes live"


bar(check)

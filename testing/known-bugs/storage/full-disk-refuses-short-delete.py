#!/usr/bin/env python3
"""On a nearly full disk, a DELETE of 100 indexed rows must work, however wide they are.

Needs the right to mount a tmpfs.
One node on 160 MiB gets rows of 96 kB until it refuses them with 53000. Then: DELETE 100 of them, between BEGIN and COMMIT.
Wrong: the DELETE gets 53000 too. CONTROL=1 has a view count the rows, in place of the index.
"""
import os
from rig import Short, bar, until
from small_disk import node_on


def check(rig):
    _, sql = node_on(rig, "160m", "CREATE TABLE t (id bigint PRIMARY KEY, n bigint, v text)")
    control = os.environ.get("CONTROL")
    sql.read("CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM t" if control else "CREATE INDEX ON t (n)")
    for first in range(0, 3000, 20):
        insert = f"INSERT INTO t SELECT i, i, repeat(md5(i::text), 3000) FROM generate_series({first}, {first + 19}) i"
        if not until(lambda insert=insert: not sql.refusal(insert), 10, 1):
            break
    rows = 100
    delete = f"DELETE FROM t WHERE id < {rows}"
    if refusal := sql.refusal(f"BEGIN; {delete}; COMMIT"):
        raise Short(f"a DELETE of {rows} rows gets: {refusal}")
    return f"{rows} rows are deleted"


bar(check)

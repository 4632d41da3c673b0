#!/usr/bin/env python3
"""On a full disk, deleting a fifth of a table's short, indexed rows must make room for new ones.

Needs the right to mount a tmpfs.
One node on 60 MiB gets rows until it refuses them with 53000. Then: DELETE a fifth of them, 4,000 at a time, and INSERT again.
Wrong: one of these statements is refused for 30 s. CONTROL=1 has no indexes.
"""
import os
from rig import Short, bar, until
from small_disk import node_on

ROWS = 4000


def check(rig):
    _, sql = node_on(rig, "60m", "CREATE TABLE t (id bigint PRIMARY KEY, v text)")
    for order in () if os.environ.get("CONTROL") else ("ASC", "DESC"):
        sql.read(f"CREATE INDEX ON t (v {order})")

    def passes(statement, seconds):
        return until(lambda: not sql.refusal(statement), seconds, 0.5)

    def insert(first):
        return f"INSERT INTO t SELECT i, md5(i::text) FROM generate_series({first}, {first + ROWS - 1}) i"

    count = 0
    while passes(insert(count), 5):
        count += ROWS
    for first in range(0, count // 5, ROWS):
        if not passes(f"DELETE FROM t WHERE id >= {first} AND id < {first + ROWS}", 30):
            raise Short(f"only {first} of {count} rows can be deleted")
    if not passes(insert(count), 30):
        raise Short(f"a fifth of {count} rows are deleted, and no new ones fit")
    return f"a fifth of {count} rows made room"


bar(check)

#!/usr/bin/env python3
"""Changes long rows that are within the limit, on a node of 1 GiB, and compares with PostgreSQL. Arguments pick probes."""
from operatorlib import Postgres, small
from probelib import run
from rig import bar


def long_rows(count, size, *changes):
    def probe(p):
        p.follow(f"CREATE TABLE t (id int PRIMARY KEY, n int, a text); INSERT INTO t SELECT i, 0, repeat('a', {size}) FROM generate_series(1, {count}) i")
        for change in changes:
            p.again() if change == "again" else p.up.query(change)
            p.note(change), p.same("SELECT count(*), sum(id), sum(n), sum(length(a)) FROM t")
            if p.state().startswith("stopped"):
                p.do(f"ALTER SOURCE {p.name} RESUME"), p.same("SELECT count(*) FROM t"), p.again(), p.same("SELECT count(*), sum(n) FROM t")
        p.do(f"DROP SOURCE {p.name} CASCADE")
    return probe


def check(rig):
    changes = "UPDATE t SET n = 1", "again", "UPDATE t SET id = -id", "DELETE FROM t"
    run({"one9": long_rows(1, 9000000, *changes), "one15": long_rows(1, 15000000, *changes), "mb": long_rows(100, 1000000, *changes), "kb": long_rows(3000, 30000, *changes)}, Postgres(rig, fsync="off"), small(rig), 1)
    return "done"


bar(check)

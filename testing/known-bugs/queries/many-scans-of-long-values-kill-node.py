"""A join of dozens of scans over values of megabytes ends a node.

Steps: on nodes with --memory 1g, a table has two texts of 8 MB. One query joins it 40 times with itself, and takes one row.
Each scan asks for its first page before any of them has been charged.

Right: the query fails with 54000 or 53000. No node dies.
"""
import contextlib
from rig import Short, bar, until

COPIES = range(40)


def check(rig):
    cluster = rig.cluster().up("--no-warm-up")
    session = cluster.session()
    session.query("CREATE TABLE t (s text); INSERT INTO t SELECT repeat(g::text, 8000000) FROM generate_series(1, 2) g")
    with contextlib.suppress(OSError):
        session.refusal(f"SELECT {', '.join(f't{i}.s' for i in COPIES)} FROM {', '.join(f't t{i}' for i in COPIES)} LIMIT 1")
    if until(cluster.deaths, 4):
        raise Short(cluster.deaths())
    return "no node died"


bar(check)

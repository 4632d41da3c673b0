#!/usr/bin/env python3
"""Three nodes of 1 GiB take comments until 54000 refuses more, and run on. After an orderly stop, nodes die of OutOfMemoryError as they start.

PART=functions does it with long functions, and PART=tables with tables of 1,500 columns, which also kill a node before any is refused.
Right: what the limits accept also starts, and confirms a write. CONTROL=1 stops at 2 MB of comments, or at as small a share of the others.
"""
import os, time

from operatorlib import CONTROL, small
from rig import Short, SqlError, bar

WIDE = ", ".join(f"c{i} int" for i in range(1500))
AT_ONCE, STATEMENT = {
    "comments": (50, lambda i: f"COMMENT ON COLUMN wide{i // 1500}.c{i % 1500} IS '{i}{'x' * 9990}'"),
    "functions": (5, lambda i: f"CREATE FUNCTION f{i}(n int) RETURNS int RETURN CASE n {' '.join(f'WHEN {k} THEN {k % 7}' for k in range(3000))} END"),
    "tables": (10, lambda i: f"CREATE TABLE t{i} ({WIDE})"),
}[os.environ.get("PART", "comments")]


def check(rig):
    cluster, starts = small(rig, nodes=3), []
    sql = cluster.session()
    sql.read(f"CREATE TABLE beat (n int); CREATE TABLE wide0 ({WIDE}); CREATE TABLE wide1 ({WIDE})")
    try:
        for turn in range(4 if CONTROL else 200):
            if sql.refusal("; ".join(STATEMENT(turn * AT_ONCE + i) for i in range(AT_ONCE))):
                break
        for _ in range(10):
            sql.refusal("CREATE TABLE small (n int)"), sql.refusal("DROP TABLE small")
    except OSError:
        if not cluster.logged("OutOfMemoryError"):
            raise
    running = cluster.logged("OutOfMemoryError")
    for _ in range(3):
        cluster.down()
        before = cluster.logged("OutOfMemoryError")
        try:
            cluster.up("--no-warm-up", "--timeout", 60).session().read("INSERT INTO beat VALUES (1)")
            time.sleep(5)
        except (OSError, SqlError):
            if cluster.logged("OutOfMemoryError") == before:
                raise
        starts.append(cluster.logged("OutOfMemoryError") - before)
    if running or any(starts):
        raise Short(f"after {turn * AT_ONCE} statements, {running} nodes had died of OutOfMemoryError, and at three starts {starts} did")
    return "three starts succeed"


bar(check)

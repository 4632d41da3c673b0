#!/usr/bin/env python3
"""A lone upsert with a long clause never gets through while another session keeps writing its row.

Steps: two sessions count up one row. A third sends three upserts of it, whose CASE has 1,500 branches.
Right: they succeed, as in 0.6.0, and as an UPDATE with the same CASE does. CONTROL=1 has 100 branches.
"""
import threading

from operatorlib import CONTROL, small
from rig import Short, bar

CASE = "CASE t.k " + " ".join(f"WHEN {i} THEN {i + 1}" for i in range(100 if CONTROL else 1500)) + " END"


def check(rig):
    cluster, stop = small(rig), threading.Event()
    sql = cluster.session()
    sql.read("CREATE TABLE t (id int PRIMARY KEY, k int, n bigint)")
    sql.read("INSERT INTO t VALUES (0, 0, 0)")

    def count():
        session = cluster.session()
        while not stop.is_set():
            session.refusal("UPDATE t SET n = n + 1 WHERE id = 0")

    writers = [threading.Thread(target=count, daemon=True) for _ in range(2)]
    for writer in writers:
        writer.start()
    errors = [sql.refusal(f"INSERT INTO t VALUES (0, 0, 1) ON CONFLICT (id) DO UPDATE SET n = t.n + {CASE}") for _ in range(3)]
    update = sql.refusal(f"UPDATE t SET n = n + {CASE} WHERE id = 0")
    stop.set()
    for writer in writers:
        writer.join()
    if refused := [error for error in errors if error]:
        raise Short(f"{len(refused)} of 3 upserts got {refused[0]}; the UPDATE got {update or 'success'}")
    return "all upserts succeeded"


bar(check)

"""Planning the replacement of a view with many joins takes cubic time or worse, on a thread that serves other sessions.

Steps: a view is a UNION ALL of 150 joins of two one-row tables, and is created in a fraction of a second. It is replaced with
another formula in its select lists, while other sessions of the gateway read a table.
Right: no such read waits for seconds.
"""
import threading
import contextlib
import time
from rig import Short, bar


def query(formula):
    return " UNION ALL ".join(f"SELECT {i} AS tag, {formula} AS s FROM a JOIN b USING (k) WHERE v > {i}" for i in range(150))


def check(rig):
    cluster = rig.cluster().up("--no-warm-up")
    ddl, readers = cluster.session(0, 300), [cluster.session(0, 8) for _ in range(32)]
    ddl.query("CREATE TABLE a (k int, v int); CREATE TABLE b (k int, w int); INSERT INTO a VALUES (1, 1); INSERT INTO b VALUES (1, 1)")
    ddl.query("CREATE MATERIALIZED VIEW u AS " + query("v + w"))

    def replace():
        with contextlib.suppress(OSError):
            ddl.refusal("CREATE OR REPLACE MATERIALIZED VIEW u AS " + query("v - w"))

    replacing = threading.Thread(target=replace, daemon=True)
    replacing.start()
    while replacing.is_alive():
        for reader in readers:
            try:
                reader.read("SELECT * FROM a")
            except TimeoutError:
                raise Short("another session's read of a one-row table got no answer for 8 s while the replacement was planned")
        time.sleep(0.05)
    return "other sessions go on"


bar(check)

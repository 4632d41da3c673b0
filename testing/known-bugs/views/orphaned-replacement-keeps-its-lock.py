#!/usr/bin/env python3
"""A migration replaces a view under an advisory lock, and its gateway restarts while the backfill waits for Kafka.

The backfill rightly keeps the lock. But its session is gone, so nobody can cancel it.
Right: putting the old text back ends it, and frees the lock. CONTROL=1 lets the backfill finish first.
"""
import os
import signal
from rig import Short, bar, until

VIEW = "CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT count(*) FROM events"


def check(rig):
    rig.start_broker()
    cluster = rig.cluster().up("--nodes", 1, "--shards", 4, "--no-warm-up")
    producer, sql = rig.producer(), cluster.session()
    producer.create("events"), producer.send("events", None, b'{"k": 1}')
    sql.query(rig.source("events", "k int")), sql.query(VIEW)
    until(lambda: sql.read("TABLE total") == ["1"], 30)
    migration = cluster.session()
    migration.query("SELECT pg_advisory_lock(7)")
    rig.broker.send_signal(signal.SIGSTOP)
    migration.tell(b"Q", f"{VIEW} WHERE k > 0\0".encode())
    if not until(lambda: sql.read("TABLE tidemark.builds"), 30):
        raise OSError("no backfill began")
    cluster.down()
    sql = cluster.up("--no-warm-up").session()
    if os.environ.get("CONTROL"):
        rig.broker.send_signal(signal.SIGCONT)
        until(lambda: not sql.read("TABLE tidemark.builds"), 60)
    refusal = sql.refusal(VIEW)
    if not until(lambda: sql.read("SELECT pg_try_advisory_lock(7)") == ["t"], 40, 1):
        raise Short(f"the lock stays taken, and the old text gives {refusal or 'no error'}")
    return "the lock is free"


bar(check)

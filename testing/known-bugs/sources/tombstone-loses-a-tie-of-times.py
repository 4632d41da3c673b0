#!/usr/bin/env python3
"""A key is written in partition 1, and deleted in partition 0 within the same millisecond. CONTROL=1 deletes it a millisecond later.

Right: the key is gone.
Wrong: it keeps its row, since the higher partition wins.
"""
import os
import time

from rig import Short, bar, batch


def check(rig):
    rig.start_broker()
    sql, kafka = rig.cluster().up("--nodes", 1).session(), rig.producer()
    kafka.create("prices", 2)
    sql.query(rig.source("prices", "id integer PRIMARY KEY, price integer", envelope="upsert"))
    sql.query("CREATE MATERIALIZED VIEW shown AS SELECT * FROM prices")
    now = int(time.time()) * 1000
    kafka.append("prices", batch([(b"1", b'{"price": 10}')], millis=now), 1)
    kafka.append("prices", batch([(b"1", None)], millis=now + (1 if os.environ.get("CONTROL") else 0)), 0)
    sql.query("SELECT wait_for_offset('prices', 0, 0), wait_for_offset('prices', 1, 0)")
    if rows := sql.read("TABLE shown"):
        raise Short(f"the deleted key is still there: {rows}")
    return "the key is gone"


bar(check)

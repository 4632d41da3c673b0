#!/usr/bin/env python3
"""During a pause, a producer whose clock is 5 s ahead writes a key in partition 0, and another then deletes it in partition 1.
The source resumes when both times have passed. CONTROL=1 gives the first producer the right time.

Right: the key is gone.
Wrong: it keeps its row.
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
    sql.query("ALTER SOURCE prices PAUSE")
    ahead = 0 if os.environ.get("CONTROL") else 5
    kafka.append("prices", batch([(b"1", b'{"price": 10}')], millis=int(time.time() + ahead) * 1000), 0)
    kafka.send("prices", b"1", None, 1)
    time.sleep(5)
    sql.query("ALTER SOURCE prices RESUME")
    sql.query("SELECT wait_for_offset('prices', 0, 0), wait_for_offset('prices', 1, 0)")
    if rows := sql.read("TABLE shown"):
        raise Short(f"the deleted key is still there: {rows}")
    return "the key is gone"


bar(check)

#!/usr/bin/env python3
"""A record time far ahead must not keep a key from a later record of the present, also when both are read together (K12).

Steps: an upsert topic has two partitions. Key 1 is written in partition 0 by a producer whose clock is a day ahead, and then deleted in partition 1
at the right time. The source is paused meanwhile. A second source reads the same topic from its start afterwards.
Right: neither has the key.
Wrong: both have it. CONTROL=1 does not pause, and checks only the first source. Without the pause, the two sources of one topic disagree for good.
"""
import os, time

from rig import Short, bar, batch


def check(rig):
    rig.start_broker()
    sql, kafka, control = rig.cluster().up("--nodes", 1).session(), rig.producer(), os.environ.get("CONTROL")
    kafka.create("prices", 2, {"message.timestamp.after.max.ms": 10**12})  # Brokers before Kafka 4 have no limit by default.

    def start(name):
        sql.query(rig.source(name, "id integer PRIMARY KEY, price integer", topic="prices", envelope="upsert"))
        sql.query(f"CREATE MATERIALIZED VIEW {name}_shown AS SELECT * FROM {name}")

    wait = lambda name, partition: sql.query(f"SELECT wait_for_offset('{name}', {partition}, 0)")
    start("live")
    control or sql.query("ALTER SOURCE live PAUSE")
    kafka.append("prices", batch([(b"1", b'{"price": 10}')], millis=int(time.time() + 86400) * 1000), 0)
    wait("live", 0) if control else time.sleep(1)
    kafka.send("prices", b"1", None, 1)
    control or sql.query("ALTER SOURCE live RESUME")
    start("later")
    rows = {name: wait(name, 0) and wait(name, 1) and sql.read(f"TABLE {name}_shown") for name in ("live", "later")}
    if rows["live"] or (rows["later"] and not control):
        raise Short(f"the deleted key is still there: {rows}")
    return rows


bar(check)

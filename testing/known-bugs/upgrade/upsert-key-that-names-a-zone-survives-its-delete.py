#!/usr/bin/env python3
"""After an upgrade from 0.3.0, an upsert source's timestamptz key that names a zone with new rules no longer finds its row. Nothing is marked.

0.3.0 stores two keys in America/Vancouver. After the upgrade one is updated and the other deleted.
Right: one row with n = 2, or 55000, or a stopped source. CONTROL=1 takes America/New_York, whose rules are the same. OLD= names another release.
"""
import os
import time

from rig import Short, SqlError, bar, until


def check(rig):
    rig.start_broker()
    cluster, zone = rig.cluster(), "America/New_York" if os.environ.get("CONTROL") else "America/Vancouver"
    s, kafka = cluster.switch_to(rig.release(os.environ.get("OLD", "0.3.0"))).up("--nodes", 1, "--shards", 4, "--no-warm-up").session(), rig.producer()
    kafka.create("slots")

    def key(day):
        return f'{{"slot":"2027-01-0{day} 12:00 {zone}"}}'.encode()

    for day in 5, 6:
        kafka.send("slots", key(day), b'{"n":1}')
    s.query(rig.source("slots", "slot timestamptz PRIMARY KEY, n int", envelope="upsert"))
    s.query("CREATE MATERIALIZED VIEW v AS SELECT * FROM slots")
    if not until(lambda: len(s.read("TABLE v")) == 2, 20):
        raise OSError("the old release does not read the keys")
    s = cluster.switch_to().up().session()
    kafka.send("slots", key(5), b'{"n":2}')
    s.read(f"SELECT wait_for_offset('slots', 0, {kafka.send('slots', key(6), None)})")
    time.sleep(5)
    try:
        rows = s.read("TABLE v")
    except SqlError as error:
        return error
    if len(rows) != 1 and not s.complaint("slots"):
        raise Short(f"the source runs, and the view has {sorted(rows)}")
    return rows


bar(check)

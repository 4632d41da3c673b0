#!/usr/bin/env python3
"""An archive is switched off and on again, after Kafka has dropped what it has. No event is late.

Right: a new view that skips late events counts all. Wrong: 55000. CONTROL=1 leaves the archive on.
"""
import time

from historylib import CONTROL, await_archive, expect, refused
from rig import Short, bar


def check(rig):
    rig.start_broker()
    sql, kafka, url = rig.cluster().up("--nodes", 1).session(), rig.producer(), f"file://{rig.folder}/archive"
    kafka.create("orders")
    sql.query(rig.source("orders", "ts timestamptz, WATERMARK FOR ts AS ts", archive=url))
    sql.query("CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM orders")
    for day in range(1, 10):
        kafka.send("orders", None, b'{"ts": "2026-01-0%d"}' % day)
    await_archive(sql, "orders", [9])
    kafka.delete_before("orders", 9)
    for archive in url if CONTROL else "", url:
        sql.query(f"ALTER SOURCE orders SET (archive = '{archive}')")
        time.sleep(5)
    if error := refused(sql, "CREATE MATERIALIZED VIEW again WITH (late_events = 'skip') AS SELECT count(*) FROM orders"):
        raise Short(error)
    expect(sql, "TABLE again", ["9"])
    return "the view counts all events"


bar(check)

#!/usr/bin/env python3
"""After an upgrade from 0.3.0, an upsert source's timestamptz from a text that names a zone with new rules keeps its old time. Nothing is marked.

Right: the stored time equals that text, or 55000. CONTROL=1 takes America/New_York, whose rules are the same. OLD= names another release.
"""
import os

from rig import Short, SqlError, bar, until


def check(rig):
    rig.start_broker()
    cluster, text = rig.cluster(), "2027-01-05 12:00 " + ("America/New_York" if os.environ.get("CONTROL") else "America/Vancouver")
    s, kafka = cluster.switch_to(rig.release(os.environ.get("OLD", "0.3.0"))).up("--nodes", 1, "--shards", 4, "--no-warm-up").session(), rig.producer()
    kafka.create("slots")
    kafka.send("slots", b"1", f'{{"slot":"{text}"}}'.encode())
    s.query(rig.source("slots", "id int PRIMARY KEY, slot timestamptz", envelope="upsert"))
    s.query("CREATE MATERIALIZED VIEW v AS SELECT * FROM slots")
    if not until(lambda: len(s.read("TABLE v")) == 1, 20):
        raise OSError("the old release does not read the record")
    s = cluster.switch_to().up().session()
    try:
        if rows := s.read(f"SELECT slot FROM v WHERE slot <> '{text}'"):
            raise Short(f"the view has {rows} for {text}")
    except SqlError as error:
        return error
    return "the time is right"


bar(check)

#!/usr/bin/env python3
"""An aggregate loses its totals if one event is too much for the heap on its way there, since even a held operator stores only what has arrived.

Steps, on nodes of 1 GiB: a view has counted an event that Kafka has dropped. Its formulas then make 90 MB of one event of 900 kB.
Right: the view follows, or is suspended with its count, so that RESUME could go on from there on larger nodes.
"""
import json, time
from rig import Short, bar

MAXIMA = ", ".join(f"max(body || {n}) m{n}" for n in range(100))


def check(rig):
    rig.start_broker()
    sql, kafka = rig.cluster().up("--shards", 8, "--no-warm-up").session(0, 280), rig.producer()
    kafka.create("e")
    sql.query(rig.source("e", "body text"))
    sql.read(f"CREATE MATERIALIZED VIEW v AS SELECT count(*), {MAXIMA} FROM e")
    kafka.send("e", None, b'{"body": "a"}')
    sql.read("SELECT wait_for_offset('e', 0, 0)")
    kafka.delete_before("e", 1)
    kafka.send("e", None, json.dumps({"body": "b" * 900_000}).encode())
    start = time.monotonic()
    sql.read("SELECT wait_for_offset('e', 0, 1)", 200)
    waited = time.monotonic() - start
    error = sql.refusal("ALTER MATERIALIZED VIEW v RESUME")
    if error and "has no room for" not in str(error):
        raise Short(f"after {waited:.0f} s RESUME gives {error}")
    return "the view has kept its count"


bar(check)

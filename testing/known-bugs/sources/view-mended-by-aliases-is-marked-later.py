#!/usr/bin/env python3
"""A user mends a missing column with `aliases`, and builds a right view. When the rename is registered later, that view stops with 55000.

Right (sources.md): only "a view that has counted them without the column" is marked. known-issues.md advises `aliases` for F3.
CONTROL=1 sets the option before any event is read.
"""
import os, time

from avrolib import World, register
from rig import Short, bar

CONTROL = bool(os.environ.get("CONTROL"))


def check(rig):
    world = World(rig)
    first = register("sales", "id", "amount")
    world.source("sales", **({"aliases": "cents = amount"} if CONTROL else {}))
    world.sql.query("CREATE MATERIALIZED VIEW attempt AS SELECT sum(cents) FROM sales")
    world.send("sales", first, id=1, amount=100)
    world.sql.query("DROP MATERIALIZED VIEW attempt")
    world.sql.query("ALTER SOURCE sales SET (aliases = 'cents = amount')")
    world.sql.query("CREATE MATERIALIZED VIEW mended AS SELECT sum(cents) FROM sales")
    before = world.ask("TABLE mended")
    time.sleep(5)
    register("sales", "id", "cents<amount")
    time.sleep(8)
    if (after := world.ask("TABLE mended")) != ["100"]:
        raise Short(f"the view gave {before}, which is right, and now gives {after}")
    return before, after


bar(check)

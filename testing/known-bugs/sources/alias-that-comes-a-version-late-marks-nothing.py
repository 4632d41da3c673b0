#!/usr/bin/env python3
"""Version 2 renames amount to cents and forgets the alias. Version 3 adds it. The view that counted old events as NULL is not marked.

Right (sources.md, "Renamed fields"): "a view that has counted them without the column is marked about a second later".
CONTROL=1 leaves version 2 out.
"""
import os, time

from avrolib import World, register
from rig import Short, bar

CONTROL = bool(os.environ.get("CONTROL"))


def check(rig):
    world = World(rig)
    first = register("sales", "id", "amount")
    if not CONTROL:
        register("sales", "id", "cents")
    world.source("sales")
    world.sql.query("CREATE MATERIALIZED VIEW early AS SELECT sum(cents) FROM sales")
    world.send("sales", first, id=1, amount=100)
    world.send("sales", register("sales", "id", "cents<amount"), id=2, cents=20)
    world.send("sales", first, id=3, amount=3)
    time.sleep(15)
    world.sql.query("CREATE MATERIALIZED VIEW late AS SELECT sum(cents) FROM sales")
    early, late = world.ask("TABLE early"), world.ask("TABLE late")
    if early != late and early[:5] != "55000":
        raise Short(f"two views of one query give {early} and {late}")
    return early, late


bar(check)

#!/usr/bin/env python3
"""Upgrades views of Parquet files from release 0.6.0, and follows the advice of their marks."""
import os, time

from probelib import run
from rig import bar

V = "CREATE MATERIALIZED VIEW @_v AS SELECT count(*) AS n, sum(id) AS total FROM @"
LEFT = V.replace(" AS SELECT", " WITH (history = 'available') AS SELECT")
AGAIN, NEW = V.replace("CREATE", "CREATE OR REPLACE"), V.replace("@_v", "@_new")
DISCARD = AGAIN.replace(" AS SELECT", " WITH (history = 'discard') AS SELECT")


def begin(p, rows=100):
    p.put("a", {"id": list(range(rows))}), p.put("b", {"id": list(range(rows, 2 * rows))}), p.source("id bigint")


def whole_before(p):
    begin(p), p(LEFT, "CREATE MATERIALIZED VIEW @_top AS SELECT n FROM @_v")


def whole_after(p):
    p.look("TABLE @_v", "TABLE @_top", AGAIN, "TABLE @_v", "TABLE @_top")


def lacking_before(p):
    begin(p), p(NEW), os.remove(p.lake / "a.parquet"), p.look(LEFT, "TABLE @_v")


def lacking_after(p):
    p.look("TABLE @_v", AGAIN, "TABLE @_v", DISCARD, "TABLE @_v", AGAIN.replace(" FROM", ", max(id) FROM"), "TABLE @_v", "TABLE @_new")


def accepted_before(p):
    lacking_before(p)


def accepted_after(p):
    p.look("ALTER MATERIALIZED VIEW @_v ACCEPT STATE", "TABLE @_v", AGAIN.replace(" FROM", ", max(id) FROM"), "TABLE @_v")


def discarded_before(p):
    begin(p), p(V), os.rename(p.lake / "a.parquet", p.lake / "_a"), p.look(DISCARD.replace(" FROM", ", max(id) FROM"), "TABLE @_v"), os.rename(p.lake / "_a", p.lake / "a.parquet")


def discarded_after(p):
    p.look("TABLE @_v", AGAIN.replace(" FROM", ", max(id) FROM"), "TABLE @_v")


def kept_before(p):
    begin(p), p(NEW), os.rename(p.lake / "a.parquet", p.lake / "_a"), p.look(LEFT, AGAIN.replace(" FROM", ", count(*) + 1 AS more FROM"), "TABLE @_v")
    os.rename(p.lake / "_a", p.lake / "a.parquet")


def kept_after(p):
    p.look("TABLE @_v")


def touched_before(p):
    begin(p, 50000), p(V), time.sleep(1), os.utime(p.lake / "a.parquet"), p.look()


def touched_after(p):
    p.put("c", {"id": [-1]}), p.look("TABLE @_v", "ALTER SOURCE @ SET (skip_files = 'a.parquet')", "ALTER SOURCE @ SET (skip_files = '')", AGAIN, "TABLE @_v"), p.look("TABLE @_v")


def merged_before(p):
    begin(p), p(V), p.put("m", {"id": list(range(200))}), p.look("TABLE @_v")


def merged_after(p):
    p.look("TABLE @_v", NEW, "TABLE @_new")


def plain_before(p):
    begin(p), p(V)


def plain_after(p):
    p.put("c", {"id": ["n/a", "7"]}), p.put("m", {"id": list(range(200))}), p.look("TABLE @_v", "ALTER SOURCE @ SET (skip_files = 'm.parquet')", NEW, "TABLE @_new")


def check(rig):
    cluster = rig.cluster().switch_to(rig.release("0.6.0")).up("--nodes", 1)
    run(rig, cluster, [each for name, each in globals().items() if name.endswith("_before")])
    run(rig, cluster.switch_to().up("--nodes", 1), [each for name, each in globals().items() if name.endswith("_after")])


bar(check)

#!/usr/bin/env python3
"""Restores a backup of release 0.6.0 with archives and files, onto mirrors and onto a trimmed topic. It prints what it sees."""
import os

from historylib import await_archive
from probelib import run
from rig import HOST, Rig, bar, batch, until

V = "CREATE MATERIALIZED VIEW @_v AS SELECT count(*) AS n, sum(id) AS total FROM @"
NEW = "CREATE MATERIALIZED VIEW @_new AS SELECT count(*) AS n, max(id) FROM @"
FOLLOW = "ALTER SOURCE @ RESUME WITH (mirror = 'same_offsets')"
ARCHIVE = "SELECT state, error FROM tidemark.archives WHERE source = '@'"


def send(p, first, end, logs=(0, 1)):
    packed = batch([(b"k", b'{"id":%d}' % i) for i in range(first, end)])
    for log in logs:
        (p.rig, p.rig.abroad)[log].producer().append(p.name, packed)


def begin(p, columns="id bigint", **options):
    for side in p.rig, p.rig.abroad:
        side.producer().create(p.name)
    p(p.rig.source(p.name, columns, archive=f"file://{p.lake}", **options), V), send(p, 0, 10), await_archive(p.sql, p.name, [10])


def timed_before(p):
    begin(p, "id bigint, ts timestamptz", timestamp_column="ts")


def timed_after(p):
    p(f"ALTER SOURCE @ SET (brokers = '{p.rig.abroad.brokers}')", FOLLOW, FOLLOW.replace(")", ", history = 'available')"), "ALTER SOURCE @ RESUME ARCHIVE")
    send(p, 10, 20, [1]), p.look("TABLE @_v", NEW, "TABLE @_new", ARCHIVE)


def quiet_before(p):
    begin(p, archive_keep="400 days")


def quiet_after(p):
    p.rig.abroad.producer().delete_before(p.name, 10), p(f"ALTER SOURCE @ SET (brokers = '{p.rig.abroad.brokers}')", FOLLOW, "ALTER SOURCE @ RESUME ARCHIVE")
    send(p, 10, 20, [1]), p.look("TABLE @_v", NEW, "TABLE @_new", ARCHIVE)


def trimmed_before(p):
    begin(p, archive_keep="400 days")


def trimmed_between(p):
    send(p, 10, 30), await_archive(p.sql, "trimmed", [30]), p.rig.producer().delete_before("trimmed", 25)


def trimmed_after(p):
    p("ALTER SOURCE @ RESUME"), p.look("TABLE @_v", NEW, "TABLE @_new", ARCHIVE)


def files_before(p):
    p.put("a", {"id": range(50000)}), p.put("b", {"id": range(50000, 100000)}), p.source("id bigint"), p(V)


def files_after(p):
    (p.lake / "_temporary/0").mkdir(parents=True), p.put("c", {"id": [-1]}), p("ALTER SOURCE @ RESUME"), p.look("TABLE @_v", NEW)
    os.rmdir(p.lake / "_temporary/0"), os.rmdir(p.lake / "_temporary"), p.look("TABLE @_v", NEW, "TABLE @_new")


def check(rig):
    with Rig() as rig.abroad:
        rig.start_broker(), rig.abroad.start_broker()
        original = rig.cluster().switch_to(rig.release("0.6.0")).up("--nodes", 1)
        run(rig, original, [each for name, each in globals().items() if name.endswith("_before")])
        until(lambda: not original.tidemark("backup", "--gateway", f"{HOST}:{original.port}", "--dir", rig.folder / "backup").returncode, 10)
        run(rig, original, [trimmed_between]), original.down()
        copy = rig.cluster().up("--nodes", 1, "--restore", rig.folder / "backup", "--paused")
        run(rig, copy, [each for name, each in globals().items() if name.endswith("_after")])


bar(check)

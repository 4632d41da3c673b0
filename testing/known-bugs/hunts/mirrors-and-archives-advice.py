#!/usr/bin/env python3
"""Moves sources to mirrors that retention has thinned, archives topics that rest, and follows each error's advice. An argument picks probes by name."""
import time

from historylib import await_archive
from probelib import run
from rig import Rig, bar, batch

V = "CREATE MATERIALIZED VIEW @_v AS SELECT count(*) AS n, sum(id) AS total FROM @"
NEW = V.replace("@_v", "@_new")
FOLLOW = "ALTER SOURCE @ RESUME WITH (mirror = 'same_offsets')"
VOUCH = FOLLOW.replace(")", ", history = 'available')")
ARCHIVE = "SELECT state, error FROM tidemark.archives WHERE source = '@'"
NOW = int(time.time() * 1000)


def begin(p, columns="id bigint", archived=False, view=True, configs=None, **options):
    p.logs = [p.rig.producer(), p.rig.abroad.producer()]
    for log in p.logs:
        log.create(p.name, configs=configs)
    p(p.rig.source(p.name, columns, **options, **({"archive": f"file://{p.lake}"} if archived else {})), *[V] * view)


def send(p, first, end, logs=(0, 1), millis=NOW):
    for log in logs:
        p.logs[log].append(p.name, batch([(b"%d" % i, b'{"id":%d}' % i) for i in range(first, end)], millis=millis))


def move(p):
    p(f"ALTER SOURCE @ SET (brokers = '{p.rig.abroad.brokers}')")


def overtaken(p):
    begin(p), send(p, 0, 10), p.look("ALTER SOURCE @ PAUSE", wait=3), send(p, 10, 30), p.logs[1].delete_before(p.name, 20), move(p), p(FOLLOW, VOUCH)
    p.look("TABLE @_v", "ALTER SOURCE @ RESUME WITH (history = 'available')"), p.look("TABLE @_v")


def just_expired(p):
    begin(p), send(p, 0, 10), p.look("ALTER SOURCE @ PAUSE", wait=3), send(p, 10, 30), p.logs[1].delete_before(p.name, 10), move(p), p(FOLLOW, VOUCH), p.look("TABLE @_v")


def archived_and_expired(p):
    begin(p, archived=True, archive_keep="400 days"), send(p, 0, 10), await_archive(p.sql, p.name, [10]), p("ALTER SOURCE @ PAUSE"), send(p, 10, 30)
    p.logs[1].delete_before(p.name, 10), move(p), p(FOLLOW, VOUCH, "ALTER SOURCE @ RESUME ARCHIVE"), p.look("TABLE @_v", NEW, "TABLE @_new", ARCHIVE)


def archived_and_quiet(p):
    begin(p, archived=True), send(p, 0, 10), await_archive(p.sql, p.name, [10]), p("ALTER SOURCE @ PAUSE")
    p.logs[1].delete_before(p.name, 10), move(p), p(FOLLOW, "ALTER SOURCE @ RESUME ARCHIVE"), send(p, 10, 30, [1]), p.look("TABLE @_v", NEW, "TABLE @_new", ARCHIVE)


def never_counted(p):
    begin(p, "id bigint, ts timestamptz", timestamp_column="ts"), p.look("ALTER SOURCE @ PAUSE", wait=3), send(p, 0, 10), move(p), p(FOLLOW), p.look("TABLE @_v")


def equal_events(p):
    begin(p), send(p, 0, 10), p.look("ALTER SOURCE @ PAUSE", wait=3), send(p, 9, 12), move(p), p(FOLLOW, VOUCH), p.look("TABLE @_v")


def other_times(p):
    begin(p), send(p, 0, 10, [0]), send(p, 0, 10, [1], NOW - 86_400_000), p.look("ALTER SOURCE @ PAUSE", wait=3), move(p), p(FOLLOW), p.look("TABLE @_v")


def other_times_read(p):
    begin(p, "id bigint, ts timestamptz", timestamp_column="ts"), send(p, 0, 10, [0]), send(p, 0, 10, [1], NOW - 86_400_000)
    p.look("ALTER SOURCE @ PAUSE", wait=3), move(p), p(FOLLOW, VOUCH)


def vouched_without_mirror(p):
    begin(p), send(p, 0, 10), p.look("ALTER SOURCE @ PAUSE", wait=3), send(p, 10, 30), p.logs[0].delete_before(p.name, 20), p(FOLLOW, VOUCH), p.look("TABLE @_v")


def archive_alone(p):
    begin(p), send(p, 0, 10), p.look("DROP MATERIALIZED VIEW @_v", wait=3), send(p, 10, 30), p.logs[0].delete_before(p.name, 20)
    p(f"ALTER SOURCE @ SET (archive = 'file://{p.lake}')"), p.look(ARCHIVE, V, "TABLE @_v", wait=45)
    p(NEW.replace(" AS SELECT", " WITH (history = 'available') AS SELECT"), "TABLE @_new")


def archive_rests(p):
    begin(p, archived=True, view=False), send(p, 0, 10), await_archive(p.sql, p.name, [10]), p("ALTER SOURCE @ PAUSE"), send(p, 10, 30), p.logs[0].delete_before(p.name, 20)
    p("ALTER SOURCE @ RESUME"), p.look(ARCHIVE, V, "TABLE @_v", wait=40), p(NEW.replace(" AS SELECT", " WITH (history = 'available') AS SELECT"), "TABLE @_new")
    p("ALTER SOURCE @ RESUME ARCHIVE"), p.look("ALTER SOURCE @ RESUME WITH (history = 'available')", NEW.replace(" AS SELECT", " WITH (history = 'available') AS SELECT"), "TABLE @_new", ARCHIVE)


def expiring_and_paused(p):
    begin(p, archived=True, archive_keep="1 day"), send(p, 0, 10), await_archive(p.sql, p.name, [10]), p.logs[0].delete_before(p.name, 10)
    p.look("ALTER SOURCE @ PAUSE", NEW, "TABLE @_new", "ALTER SOURCE @ RESUME", V.replace("CREATE", "CREATE OR REPLACE").replace(" FROM", ", max(id) FROM"), "TABLE @_v", wait=3)


def upserts_at_rest(p):
    begin(p, "id bigint PRIMARY KEY", envelope="upsert"), send(p, 0, 10), p.look("TABLE @_v", "DROP MATERIALIZED VIEW @_v", wait=3), send(p, 10, 30)
    p.logs[0].delete_before(p.name, 20), p.look(V, "ALTER SOURCE @ RESUME WITH (history = 'available')", V.replace(" AS SELECT", " WITH (history = 'available') AS SELECT"), "TABLE @_v")


def upserts_resumed(p):
    begin(p, "id bigint PRIMARY KEY", envelope="upsert"), send(p, 0, 10), p.look("DROP MATERIALIZED VIEW @_v", "ALTER SOURCE @ PAUSE", wait=3)
    p.logs[0].send(p.name, b"3", None), send(p, 10, 30, [0]), p.logs[0].delete_before(p.name, 21)
    p.look("ALTER SOURCE @ RESUME WITH (history = 'available')", V, V.replace(" AS SELECT", " WITH (history = 'available') AS SELECT"), "TABLE @_v")


def other_mirror_ahead(p):
    begin(p, archived=True), send(p, 0, 10), await_archive(p.sql, p.name, [10]), p("ALTER SOURCE @ PAUSE"), send(p, 10, 30), p.logs[1].delete_before(p.name, 20), move(p)
    p(VOUCH, "ALTER SOURCE @ RESUME ARCHIVE"), p.look("ALTER SOURCE @ RESUME WITH (history = 'available')"), p.look("TABLE @_v", ARCHIVE, wait=35)
    p(V.replace("CREATE", "CREATE OR REPLACE").replace(" FROM", ", max(id) FROM"), "TABLE @_v")


def other_mirror_and_back(p):
    begin(p, archived=True), send(p, 0, 10), await_archive(p.sql, p.name, [10]), p("ALTER SOURCE @ PAUSE"), move(p), p(FOLLOW, "ALTER SOURCE @ RESUME ARCHIVE"), send(p, 10, 20)
    await_archive(p.sql, p.name, [20]), p.logs[0].delete_before(p.name, 20), p("ALTER SOURCE @ PAUSE", f"ALTER SOURCE @ SET (brokers = '{p.rig.brokers}')", FOLLOW, "ALTER SOURCE @ RESUME ARCHIVE")
    send(p, 20, 30, [0]), p.look("TABLE @_v", NEW, "TABLE @_new", ARCHIVE)


def check(rig):
    with Rig() as rig.abroad:
        rig.start_broker(), rig.abroad.start_broker()
        run(rig, rig.cluster().up("--nodes", 1, memory="2g"), [
            overtaken, just_expired, archived_and_expired, archived_and_quiet, never_counted, equal_events, other_times, other_times_read, vouched_without_mirror,
            archive_alone, archive_rests, expiring_and_paused, upserts_at_rest, upserts_resumed, other_mirror_ahead, other_mirror_and_back])


bar(check)

#!/usr/bin/env python3
"""Upgrades and restores PostgreSQL sources of release 0.6.0, restarts their server, and follows the advice for a lost backup."""
import shutil, signal, time

from operatorlib import Postgres, backed_up, small
from probelib import Probe
from rig import bar

PLAIN = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 2)"
TOTAL = "CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM t"
BOTH = "TABLE t", ("TABLE v", "SELECT sum(n) FROM t")


def check(rig):
    server, cluster = Postgres(rig, max_replication_slots=40, max_wal_senders=40), rig.cluster().switch_to(rig.release("0.6.0"))
    cluster.up("--nodes", 1, "--shards", 8, "--no-warm-up")
    probes = idle, busy, narrow, gone, compat, named = [Probe(name, server, cluster) for name in "idle busy narrow gone compat named".split()]

    def show(title):
        print("==", title, time.strftime("%X"))
        for p in probes:
            p.lines and print("\n".join([p.name, *p.lines]))
            p.lines = []

    for p in probes:
        p.follow(PLAIN, TOTAL, more=", slot = 'named'" * (p is named))
    busy.up.query("UPDATE t SET n = 3")
    narrow.up.query("ALTER TABLE t ALTER id TYPE bigint"), narrow.stop(), narrow.again()
    gone.up.query("ALTER TABLE t RENAME n TO m"), gone.stop(), gone.again()
    compat.up.query("ALTER TABLE t RENAME TO u; CREATE VIEW t AS TABLE u; UPDATE t SET n = 5"), compat.same()
    folder, create = rig.folder / "backup", f"CREATE BACKUP b WITH (url = 'file://{rig.folder}/backup')"
    idle.do(create), backed_up(idle.sql), show("0.6.0")
    cluster.switch_to(), shutil.copytree(folder, rig.folder / "old"), cluster.up()
    for p in probes:
        p.use(cluster), p.same(*BOTH[:1 if p is gone else 2])
    show("upgraded")
    server.process.send_signal(signal.SIGINT), server.process.wait(), server.start(), time.sleep(3)
    for p in probes:
        p.up = server.session()
        p.up.query(f"SET search_path = {p.name}"), p.same("SELECT id FROM t")
    show("PostgreSQL has restarted")
    narrow.up.query("INSERT INTO t VALUES (5000000000, 4)")
    narrow.advised(narrow.stop()) and narrow.advised(narrow.stop())
    narrow.same(*BOTH), gone.again()
    busy.do("ALTER SOURCE busy PAUSE"), busy.do("ALTER SOURCE busy RESUME"), busy.same(*BOTH), show("advice")
    copy = small(rig, "--restore", f"file://{rig.folder}/old")
    for p in probes:
        p.use(copy), p.again(), p.same("SELECT id FROM t"), p.do(f"DROP SOURCE {p.name} CASCADE"), p.use(cluster)
    named.same(), named.do("DROP SOURCE named CASCADE"), named.slots("named"), copy.down(), show("restored from 0.6.0")
    for statements in [["DROP BACKUP b", create], [f"DROP BACKUP b; {create}"]]:
        folder.rename(rig.folder / f"lost{len(statements)}"), time.sleep(7), idle.note(idle.sql.read("SELECT state, error FROM tidemark.backups"), folder.exists())
        list(map(idle.do, statements)), time.sleep(7), idle.note(idle.sql.read("SELECT state, newest_epoch, error FROM tidemark.backups"))
    show("lost backup")
    copy = small(rig, "--restore", f"file://{folder}")
    narrow.use(copy), narrow.again(), narrow.same(*BOTH), show("restored after a widening")
    return "done"


bar(check)

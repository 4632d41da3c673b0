#!/usr/bin/env python3
"""Stops two sources inside large transactions, runs DDL there, and restores both kinds of backup. OLD=1 lets release 0.6.0 get that far."""
import os, time

from operatorlib import Postgres, answer, backed_up, small
from probelib import Probe
from rig import bar

DDL = "CREATE TABLE t (id int PRIMARY KEY, n int, a int[]); INSERT INTO t SELECT i, i % 100 FROM generate_series(1, 60000) i"
VIEWS = {"v": "SELECT n, count(*), sum(id) FROM t GROUP BY n", "top": "SELECT id, n FROM t ORDER BY n DESC, id LIMIT 3", "w": "SELECT id, sum(n) OVER (PARTITION BY id / 10 ORDER BY id) AS s FROM t"}
READS = ["SELECT count(*), sum(n) FROM {}.t", "SELECT count(*) FROM {}.t WHERE n = 5", "SELECT n FROM {}.t WHERE id = 7", "SELECT count(*), sum(sum) FROM {}.v", "TABLE {}.top", "SELECT sum(s) FROM {}.w"]
JOIN = "SELECT sum(x.n * y.n) FROM one.t x JOIN two.t y USING (id)"


def check(rig):
    server, cluster = Postgres(rig, fsync="off"), rig.cluster()
    os.environ.get("OLD") and cluster.switch_to(rig.release("0.6.0"))
    cluster.up("--nodes", 1, "--shards", 8, "--no-warm-up")
    probes = one, two = [Probe(name, server, cluster) for name in ("one", "two")]

    def show(title):
        print("==", title, *one.lines, *two.lines, sep="\n")
        one.lines, two.lines = [], []
        for p in probes:
            print([str(answer(p.sql, query.format(p.name), 1))[:70] for query in READS])
        print(answer(one.sql, "TABLE one.j", 1), answer(one.sql, JOIN, 1), answer(one.sql, "SELECT count(*) FROM one.later", 1))

    for p in probes:
        p.follow(DDL, "CREATE INDEX ON t (n)", *(f"CREATE MATERIALIZED VIEW {k} AS {q}" for k, q in VIEWS.items()))
    one.do(f"CREATE MATERIALIZED VIEW j AS {JOIN}"), one.do(f"CREATE BACKUP b WITH (url = 'file://{rig.folder}/b', keep = '1 second')"), show("whole")
    for p in probes:
        p.up.query("DELETE FROM t WHERE id % 3 = 0; UPDATE t SET n = n + 1; INSERT INTO t SELECT i, 5 FROM generate_series(70000, 120000) i; UPDATE t SET a = '{{1},{2}}' WHERE id = 1")
        p.stop(), p.stop(), p.do(f"ALTER SOURCE {p.name} PAUSE"), time.sleep(2)
    show("half applied"), backed_up(one.sql), time.sleep(5)
    if not os.environ.get("OLD"):
        one.do("ALTER TABLE t ALTER id TYPE bigint"), two.do("CREATE INDEX ON t (a)"), one.do("CREATE MATERIALIZED VIEW later AS TABLE t"), show("after DDL"), backed_up(one.sql)
        print(cluster.tidemark("backup", "--gateway", f"127.0.0.1:{cluster.port}", "--dir", rig.folder / "single"))
    cluster.down()
    for origin in [f"file://{rig.folder}/b", None if os.environ.get("OLD") else rig.folder / "single"]:
        copy = small(rig, "--restore", origin, nodes=2) if origin else cluster.switch_to().up()
        [p.use(copy) for p in probes], show(origin or "upgraded")
        copy.down(), copy.up(), [p.use(copy) for p in probes], show("restarted")
        for p in probes:
            p.up.query("UPDATE t SET a = NULL WHERE id = 1"), p.sql.query("SET statement_timeout = '60s'"), p.again()
            p.same("TABLE t", "SELECT id FROM t WHERE n = 5", *((f"TABLE {k}", q) for k, q in VIEWS.items()))
        one.same(("TABLE j", JOIN)), show("new snapshots"), copy.down()
    return "done"


bar(check)

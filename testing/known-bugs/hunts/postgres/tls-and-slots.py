#!/usr/bin/env python3
"""Probes TLS through an upgrade and a restore, odd text, widening under load, sinks, and slots on two servers. It needs openssl."""
import os, shutil, subprocess, time

from operatorlib import USER, Postgres, backed_up, small
from probelib import Probe, run
from rig import bar

PLAIN = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 2)"


def check(rig):
    rig.start_broker()
    key, crt = rig.folder / "k.pem", rig.folder / "c.pem"
    subprocess.run(f"openssl req -x509 -newkey rsa:2048 -nodes -keyout {key} -out {crt} -subj /CN=localhost -addext subjectAltName=IP:127.0.0.1,DNS:127.1".split(), capture_output=True, check=True)
    os.chmod(key, 0o600), USER and shutil.chown(key, USER)
    server = Postgres(rig, ssl="on", ssl_key_file=key, ssl_cert_file=crt, max_replication_slots=40, max_wal_senders=40, fsync="off")
    other, cluster = Postgres(rig, "other"), rig.cluster().switch_to(rig.release("0.6.0")).up("--nodes", 2, "--shards", 8, "--no-warm-up")
    Probe("strict", server, cluster).follow(PLAIN, more=", ssl_mode = 'require'")
    cluster.switch_to().up()

    def strict(p):
        p.note(p.sql.query("SHOW CREATE SOURCE strict")), p.same()
        p.do(p.source("far").replace("127.0.0.1", "127.1"))
        p.do(p.source("near", f", ssl_ca = '{crt.read_text()}'").replace("127.0.0.1", "127.1"))
        p.do(p.source("plain"))

    def texts(p):
        values = r"(E'a\\b\n\t'), ('ééééé'), ('😀 '), ('     '), (''), (E'\\N'), ('ab       ')"
        p.follow(f"CREATE TABLE t (id serial PRIMARY KEY, a varchar(5), b char(5), c varchar(5)[], d name, e text); INSERT INTO t (a, b, c, d) SELECT x, x, ARRAY[x], x FROM (VALUES {values}) v(x)")
        p.same(), p.up.query("UPDATE t SET id = -id"), p.same()
        p.up.query("CREATE TABLE big (id int PRIMARY KEY, a text); ALTER PUBLICATION texts ADD TABLE big; INSERT INTO big SELECT i, repeat('x', 30000000) FROM generate_series(1, 3) i; UPDATE t SET e = repeat('y', 300000)"), p.same()
        p.up.query("UPDATE big SET a = 'short'"), p.do("CREATE TABLE big FROM SOURCE texts (REFERENCE texts.big)"), p.same("TABLE big")
        p.up.query("ALTER TABLE t ADD blob text; UPDATE t SET blob = repeat('z', 20000000) WHERE id = -1"), p.same("SELECT id, a FROM t")

    def first(p):
        query = "SELECT n, count(*), sum(id), max(s) FROM t GROUP BY n"
        p.follow("CREATE TABLE t (id int PRIMARY KEY, n smallint, s varchar(9)); INSERT INTO t SELECT i, i % 9, i FROM generate_series(1, 3000) i", f"CREATE MATERIALIZED VIEW v AS {query}", "CREATE INDEX ON t (n, s)")
        load = p.server.session()
        load.tell(b"Q", b"DO $$ BEGIN FOR i IN 1..600 LOOP UPDATE first.t SET n = (n + 1) % 9, id = -id WHERE abs(id) % 50 = i % 50; COMMIT; PERFORM pg_sleep(0.01); END LOOP; END $$\0")
        for change in ["id TYPE bigint", "n TYPE int", "s TYPE text"]:
            time.sleep(1), p.do(f"ALTER TABLE t ALTER {change}")
        load.answer([]), p.same("TABLE t", ("TABLE v", query), "SELECT id FROM t WHERE n = 3")
        p.up.query("ALTER TABLE t ALTER id TYPE bigint; INSERT INTO t VALUES (5000000000, 3)"), p.advised(p.stop()), p.same("TABLE t", ("TABLE v", query), "SELECT id FROM t WHERE n = 3")

    def sunk(p):
        rig.producer().create("out")
        p.follow(PLAIN), p.do(f"CREATE SINK s FROM t WITH (connector = 'kafka', brokers = '{rig.brokers}', topic = 'out', format = 'json', envelope = 'upsert', key = 'id')")
        p.up.query("ALTER TABLE t RENAME n TO m"), p.advised(p.stop())
        p.up.query("ALTER TABLE t RENAME m TO n; ALTER TABLE t ALTER n TYPE bigint"), p.advised(p.again())
        p.do(f"BEGIN; DROP SINK s; ALTER TABLE t ALTER n TYPE bigint; CREATE SINK s FROM t WITH (connector = 'kafka', brokers = '{rig.brokers}', topic = 'out', format = 'json', envelope = 'upsert', key = 'id', snapshot = false); COMMIT") and p.do("ROLLBACK")
        p.again(), p.same(), time.sleep(3), p.note(p.sql.read("SELECT state, error FROM tidemark.sinks"))

    def moved(p):
        p.follow(PLAIN, more=", slot = 'moved'")
        old, p.up = p.up, other.session()
        p.up.query(f"CREATE SCHEMA moved; SET search_path = moved; {PLAIN}; UPDATE t SET n = 7; CREATE PUBLICATION moved FOR TABLE t")
        p.do(f"ALTER SOURCE moved SET (port = '{other.port}')"), p.advised(p.stop()), p.same(), p.do("DROP SOURCE moved CASCADE"), p.slots("moved")
        p.up = old
        p.slots("moved")

    def typo(p):
        p.follow(PLAIN, more=", slot = 'typo'"), p.do(f"ALTER SOURCE typo SET (port = '{other.port}')"), p.stop(), p.slots("typo"), p.do("DROP SOURCE typo CASCADE"), p.slots("typo")

    run({each.__name__: each for each in (strict, texts, first, sunk, moved, typo)}, server, cluster, 6)
    sql = cluster.session()
    sql.query(f"CREATE BACKUP b WITH (url = 'file://{rig.folder}/b')"), backed_up(sql), cluster.down()
    sql = small(rig, "--restore", f"file://{rig.folder}/b").session()
    print([sql.refusal(f"SHOW CREATE SOURCE strict.{name}") or "ssl_mode" in str(sql.query(f"SHOW CREATE SOURCE strict.{name}")) for name in ("strict", "near", "plain")])
    return "done"


bar(check)

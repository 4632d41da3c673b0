#!/usr/bin/env python3
"""Migrates followed tables in many ways, runs the advice as written, and compares with PostgreSQL. Arguments pick probes."""
import time

from operatorlib import Postgres, small
from probelib import run
from rig import bar

LARGE = "(SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 200))"
PLAIN = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 2)"
TOTAL = "CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM t"


def compat_view(p):
    p.follow(PLAIN, TOTAL)
    p.up.query("ALTER TABLE t RENAME TO u; CREATE VIEW t AS TABLE u; UPDATE t SET n = 5")
    p.advised(p.stop()), p.do("ALTER SOURCE compat_view RESUME"), p.same()


def moved_long(p):
    p.follow("CREATE TABLE t (id int PRIMARY KEY, a text, b text); INSERT INTO t VALUES (1, 'a', 'b')")
    p.up.query("UPDATE t SET a = repeat('a', 9000000)"), p.up.query("UPDATE t SET b = repeat('b', 9000000)")
    p.same("SELECT id, length(a), length(b) FROM t")
    p.up.query("UPDATE t SET id = 2"), p.stop(), p.same("SELECT id, length(a), length(b) FROM t")


def moved_misfit(p):
    p.follow(f"CREATE TABLE t (id int PRIMARY KEY, a text[]); INSERT INTO t VALUES (1, ARRAY[{LARGE}])")
    p.up.query("UPDATE t SET id = 2; UPDATE t SET a = '{{a},{b}}'"), p.stop()


def widened(old, new, first, later, is_key=False):
    def probe(p):
        shapes = {"g": "SELECT c, count(*) FROM t GROUP BY c", "m": "SELECT min(c), max(c), count(DISTINCT c) FROM t", "j": "SELECT t.id, u.c FROM t JOIN u USING (c)",
                  "o": "SELECT id, c FROM t ORDER BY c DESC LIMIT 1", "x": "SELECT c FROM t UNION SELECT c FROM u"}
        p.follow(f"CREATE TABLE t (id int, c {old}, PRIMARY KEY ({'c' if is_key else 'id'})); CREATE TABLE u (c {old} PRIMARY KEY); INSERT INTO t VALUES (1, '{first}'); INSERT INTO u VALUES ('{first}')",
                 *(f"CREATE MATERIALIZED VIEW {k} AS {q}" for k, q in shapes.items()), "CREATE INDEX ON t (c)", "CREATE VIEW plain AS TABLE t", tables="t, u")
        p.up.query(f"ALTER TABLE t ALTER c TYPE {new}; INSERT INTO t VALUES (2, '{later}')")
        text = p.stop()
        if "move the views" in text:
            p.do(p.source("second")), p.do(f"CREATE TABLE t2 FROM SOURCE second (REFERENCE {p.name}.t)")
            p.do("CREATE OR REPLACE MATERIALIZED VIEW g AS SELECT c, count(*) FROM t2 GROUP BY c")
            p.do("CREATE OR REPLACE MATERIALIZED VIEW j AS SELECT t2.id, u.c FROM t2 JOIN u USING (c)")
            p.do("DROP TABLE t CASCADE"), p.do(f"ALTER SOURCE {p.name} RESUME")
            p.same(("TABLE g", shapes["g"]), ("TABLE j", shapes["j"]))
        else:
            p.advised(text)
            p.up.query("UPDATE t SET id = id + 10")
            p.same("TABLE t", f"SELECT id FROM t WHERE c = '{first}'", f"SELECT id FROM t WHERE c = '{later}'", ("TABLE plain", "TABLE t"), *((f"TABLE {k}", q) for k, q in shapes.items()))
        p.sql.refusal(f"DROP SOURCE {p.name} CASCADE"), p.sql.refusal("DROP SOURCE IF EXISTS second CASCADE")
    return probe


def two_columns(p):
    p.follow('CREATE TABLE t (id int PRIMARY KEY, "N n" smallint, n int); INSERT INTO t VALUES (1, 1, 2000000000), (2, 2, 2000000000)', TOTAL, 'CREATE MATERIALIZED VIEW w AS SELECT id, n / 7 * "N n" AS x FROM t')
    p.up.query('ALTER TABLE t ALTER id TYPE bigint, ALTER "N n" TYPE bigint, ALTER n TYPE bigint; INSERT INTO t VALUES (5000000000, 70000, 5000000000)')
    for _ in range(3):
        p.advised(p.stop())
    p.same("TABLE t", ("TABLE v", "SELECT sum(n) FROM t"), ("TABLE w", 'SELECT id, n / 7 * "N n" FROM t'))


def shapes(p):
    p.follow("CREATE TABLE t (id int PRIMARY KEY, n int, c int); INSERT INTO t VALUES (1, 1, 5), (2, 2, 4)", "CREATE VIEW plain AS TABLE t")
    queries = ["SELECT array_agg(n ORDER BY c) FROM t", "SELECT string_agg(n::text, c::text) FROM t", "SELECT sum(c) FROM plain", "SELECT id FROM t WHERE id IN (SELECT c FROM t)",
               "SELECT id, id IN (SELECT c FROM t) AS x FROM t", "SELECT id, rank() OVER (ORDER BY c) FROM t", "SELECT DISTINCT ON (n) id FROM t ORDER BY n, c", "SELECT covar_pop(n, c) FROM t",
               "SELECT count(*) FROM t GROUP BY ROLLUP (n, c)", "SELECT to_jsonb(t) FROM t", "SELECT id FROM t EXCEPT SELECT c FROM t", "SELECT count(*) FROM (SELECT DISTINCT c FROM t) x",
               "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY c) FROM t", "SELECT id FROM t WHERE to_timestamp(c) < now()"]
    p.up.query("ALTER TABLE t RENAME c TO d")
    p.stop(), p.do("ALTER SOURCE shapes PAUSE")
    for query in queries:
        if error := p.sql.refusal(f"CREATE MATERIALIZED VIEW v AS {query}"):
            p.note("no view", query, error)
            continue
        error = p.sql.refusal("ALTER SOURCE shapes RESUME WITH (snapshot = 'again')")
        p.note(query, "refused" if "view reads" in str(error) else f"PASSES {error}")
        p.sql.query("DROP MATERIALIZED VIEW v")
        if not error:
            p.up.query("ALTER TABLE t RENAME d TO c"), p.again(), p.up.query("ALTER TABLE t RENAME c TO d"), p.stop()
        p.sql.query("ALTER SOURCE shapes PAUSE")


def renamed_back(p):
    p.follow(PLAIN, TOTAL)
    p.up.query("ALTER TABLE t RENAME n TO m; UPDATE t SET m = 7"), p.stop()
    p.up.query("ALTER TABLE t RENAME m TO n"), p.do("ALTER SOURCE renamed_back RESUME"), p.same()


def gone_and_back(p):
    p.follow(PLAIN)
    p.up.query("ALTER TABLE t RENAME n TO m"), p.advised(p.stop())
    p.up.query("ALTER TABLE t RENAME m TO n; UPDATE t SET n = 9"), time.sleep(3), p.do(TOTAL), p.same()


def keys(p):
    kinds = [("char(5)", "a", "b"), ("bit(3)", "101", "110"), ("e", "a", "b"), ("d1", "a", "b"), ("d2", "a", "b"), ("pair", "(1,)", "(2,)"), ("int4range", "[1,2)", "[2,3)"), ("cidr", "10.0.0.0/8", "11.0.0.0/8"),
             ("varchar(5)[]", "{a}", "{b}"), ("real", "0.1", "0.2"), ("money", "1", "2"), ("interval", "1 day", "2 days"), ("e[]", "{a}", "{b}"), ("jsonb", "1", "{}")]
    p.follow("CREATE TYPE e AS ENUM ('a', 'b'); CREATE DOMAIN d1 AS e; CREATE DOMAIN d2 AS text; CREATE TYPE pair AS (a int, b int); "
             + "; ".join(f"CREATE TABLE t{i} (k {k}, n int, big text, PRIMARY KEY (k) INCLUDE (n)); INSERT INTO t{i} VALUES ('{a}', 1, {LARGE})" for i, (k, a, _) in enumerate(kinds)),
             tables=", ".join(f"t{i}" for i in range(len(kinds))))
    for i, (kind, _, value) in enumerate(kinds):
        p.up.query(f"UPDATE t{i} SET k = '{value}'"), p.note(kind), p.same(f"TABLE t{i}")


def drops(p):
    p.follow(PLAIN, more=", slot = 'drops'")
    for before in ["SELECT", "ALTER SOURCE drops PAUSE", "ALTER SOURCE drops RESUME WITH (snapshot = 'again')", "ALTER SOURCE drops RENAME TO x; ALTER SOURCE x RENAME TO drops"]:
        p.do(before), p.do("DROP SOURCE drops CASCADE"), p.do(p.source(more=", slot = 'drops'"))
    p.slots("drops"), p.do("DROP SCHEMA drops CASCADE"), p.slots("drops")


def drop_under_load(p):
    p.follow(PLAIN, more=", slot = 'loaded'")
    for _ in range(5):
        other = p.server.session()
        other.tell(b"Q", b"DO $$ BEGIN FOR i IN 1..400 LOOP UPDATE drop_under_load.t SET n = n + 1; COMMIT; PERFORM pg_sleep(0.005); END LOOP; END $$\0")
        time.sleep(1), p.do("DROP SOURCE drop_under_load CASCADE"), p.do(p.source(more=", slot = 'loaded'"))
        p.sql.refusal("CREATE TABLE t FROM SOURCE drop_under_load (REFERENCE drop_under_load.t)"), other.answer([])
    p.same()


def check(rig):
    probes = {each.__name__: each for each in (compat_view, moved_long, moved_misfit, shapes, keys, two_columns, renamed_back, gone_and_back, drops, drop_under_load)}
    for i, case in enumerate([("smallint", "bigint", "-5", "-5000000000", True), ("numeric(10,2)", "numeric(30,2)", "-1.50", "12345678901234567890123.45", True), ("varchar(3)", "text", "ab", "ab    ", True),
                              ("numeric(10,2)", "numeric(12,4)", "1.5", "1.2345"), ("timestamp(0)", "timestamp", "2020-01-01", "2020-01-01 00:00:00.5"), ("char(3)", "char(6)", "ab", "abcde"),
                              ("varchar(3)", "varchar", "ab", "abcdef"), ("bigint", "int", "1", "2"), ("text", "char(5)", "ab", "abc", True), ("numeric(10,2)", "numeric(10,1)", "1.5", "2.5")]):
        probes[f"wide{i}"] = widened(*case)
    run(probes, Postgres(rig, fsync="off", max_replication_slots=60, max_wal_senders=60, max_connections=300), small(rig))
    return "done"


bar(check)

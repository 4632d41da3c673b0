#!/usr/bin/env python3
"""Transactions of DDL and then writes, by an ordinary user and by `tidemark`, each in a schema of its own. Prints where they differ.

    PYTHONPATH=testing/known-bugs python3 testing/known-bugs/hunts/migrations-of-users.py SEED SECONDS
"""
import collections, itertools, random, re, sys, time
from concurrent.futures import ThreadPoolExecutor
from rig import bar
from wirelib import Wire, start

SOURCE = f"(item_id bigint) WITH (connector = 'marketplace', stream = 'orders', rate = '1', start = '{int(time.time()) * 1000}')"
SETUP = (f"CREATE TABLE log (i int); CREATE TABLE t (i int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1); CREATE SOURCE s {SOURCE}; CREATE FUNCTION f(x int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT x'; "
         "CREATE VIEW p AS SELECT i, f(v) v FROM t; CREATE MATERIALIZED VIEW m AS SELECT v, count(*) n FROM p GROUP BY 1; CREATE MATERIALIZED VIEW top AS SELECT sum(n) FROM m; "
         "CREATE INDEX mi ON m (n); CREATE MATERIALIZED VIEW e AS SELECT item_id, count(*) FROM s GROUP BY 1")
STEPS = ["CREATE OR REPLACE VIEW p AS SELECT i, v + 1 v FROM t", "CREATE OR REPLACE MATERIALIZED VIEW m AS SELECT v, count(*) n, max(i) FROM p GROUP BY 1",
         "CREATE OR REPLACE FUNCTION f(x int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT x * 2'", "CREATE OR REPLACE MATERIALIZED VIEW e AS SELECT item_id, count(*), 1 AS one FROM s GROUP BY 1",
         "DROP MATERIALIZED VIEW m CASCADE; CREATE MATERIALIZED VIEW m AS SELECT v, count(*) n FROM p GROUP BY 1", "CREATE INDEX ti ON t (v)", "DROP INDEX mi; CREATE INDEX mi ON m (v, n)",
         f"CREATE SOURCE s2 {SOURCE}; CREATE MATERIALIZED VIEW e2 AS SELECT count(*) FROM s2", "ALTER SOURCE s PAUSE", "ALTER SOURCE s ADD COLUMN quantity int", "ALTER TABLE t ADD COLUMN w int",
         "ALTER TABLE t RENAME TO old; CREATE TABLE t AS SELECT * FROM old", "ALTER MATERIALIZED VIEW m RENAME TO m2", "CREATE TABLE n AS SELECT * FROM m", "COMMENT ON TABLE t IS 'x'",
         "DROP SOURCE s CASCADE", "GRANT SELECT ON m TO PUBLIC", "INSERT INTO t VALUES (2, 2)", "INSERT INTO log SELECT n FROM m", "INSERT INTO log SELECT v FROM p", "DROP TABLE t CASCADE",
         "CREATE OR REPLACE MATERIALIZED VIEW top AS SELECT sum(n) FROM m", "CREATE SCHEMA {s}_x; CREATE TABLE {s}_x.a (i int); INSERT INTO {s}_x.a VALUES (1)",
         "CREATE VIEW q AS SELECT * FROM t; INSERT INTO log SELECT i FROM q; DROP VIEW q", "CREATE TABLE k (i int); INSERT INTO k VALUES (1); CREATE MATERIALIZED VIEW km AS SELECT count(*) FROM k",
         "CREATE OR REPLACE MATERIALIZED VIEW e WITH (history = 'discard') AS SELECT item_id, count(*) FROM s GROUP BY 1"]


def check(rig):
    cluster, _ = start(rig, "CREATE USER ann", "GRANT CREATE ON DATABASE tidemark TO ann", "GRANT pg_create_source TO ann")
    rng, end = random.Random(sys.argv[1]), time.monotonic() + int(sys.argv[2])
    cases = [[step] for step in STEPS] * (sys.argv[1] == "1") + [rng.sample(STEPS, 3) for _ in range(400)]

    def run(user, n, steps):
        sql, s = Wire(cluster.port, user), f"{user}{n}"
        sql.query(f"CREATE SCHEMA {s}; SET search_path = {s}"), sql.read(SETUP)
        seen = [sql.outcome("BEGIN; " + "; ".join(steps).format(s=s) + "; INSERT INTO log VALUES (7)"), sql.outcome("COMMIT"), sql.outcome("SELECT * FROM log ORDER BY 1"), sql.outcome("SELECT * FROM top")]
        sql.outcome(f"DROP SCHEMA IF EXISTS {s}, {s}_x CASCADE"), sql.sock.close()
        return re.sub(s, "S", str(seen))

    def both(n, steps):
        if time.monotonic() > end:
            return "left out"
        ann, admin = run("ann", n, steps), run("tidemark", n, steps)
        if ann != admin or "XX000" in ann or "40001" in ann:
            print(steps, ann, admin, sep="\n  ", flush=True)
        return "committed" if ann.startswith("[[], [],") else "refused"

    with ThreadPoolExecutor(6) as pool:
        return collections.Counter(pool.map(both, itertools.count(), cases))


bar(check)

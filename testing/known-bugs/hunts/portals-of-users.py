#!/usr/bin/env python3
"""An ordinary user's suspended portals, cursors and writes beside other sessions' DDL. Prints each outcome, and that of `tidemark`.

    PYTHONPATH=testing/known-bugs python3 testing/known-bugs/hunts/portals-of-users.py
"""
import collections, itertools, threading, time
from rig import bar
from wirelib import Wire, start

BETWEEN = {
    "drop": "DROP TABLE {s}.t CASCADE", "drop view": "DROP VIEW {s}.p", "drop mv": "DROP MATERIALIZED VIEW {s}.m", "drop schema": "DROP SCHEMA {s} CASCADE",
    "replace": "CREATE OR REPLACE VIEW {s}.p AS SELECT i FROM {s}.t WHERE i > 5; CREATE OR REPLACE MATERIALIZED VIEW {s}.m AS SELECT i FROM {s}.t WHERE i > 5",
    "column": "ALTER TABLE {s}.t ADD COLUMN j int", "truncate": "TRUNCATE {s}.t", "revoke": "REVOKE ALL ON ALL TABLES IN SCHEMA {s} FROM ann",
    "revoke, drop": "REVOKE ALL ON ALL TABLES IN SCHEMA {s} FROM ann; COMMIT; DROP TABLE {s}.t CASCADE",
}
QUERIES = ["SELECT i FROM {s}.t", "SELECT i FROM {s}.p", "SELECT i FROM {s}.m", "SELECT i FROM {s}.t WHERE has_table_privilege('{s}.t', 'SELECT')"]


def short(outcome):
    return len(outcome) if isinstance(outcome, list) else str(outcome)[:70]


def check(rig):
    cluster, admin = start(rig, "CREATE USER ann", "CREATE ROLE team", "GRANT team TO ann", "CREATE USER own", "CREATE SCHEMA AUTHORIZATION ann", "GRANT CREATE ON DATABASE tidemark TO own")
    own = Wire(cluster.port, "own")
    for n, (name, text) in enumerate(BETWEEN.items()):
        s = f"s{n}"
        own.query(f"CREATE SCHEMA {s}; CREATE TABLE {s}.t AS SELECT i FROM generate_series(1, 3000) i; CREATE VIEW {s}.p AS SELECT i FROM {s}.t; "
                  f"CREATE MATERIALIZED VIEW {s}.m AS SELECT i FROM {s}.t; GRANT USAGE ON SCHEMA {s} TO ann; GRANT SELECT ON ALL TABLES IN SCHEMA {s} TO ann")
        readers = []
        for query, kind in itertools.product(QUERIES, ("portal", "cursor")):
            ann = Wire(cluster.port, "ann")
            ann.query("BEGIN")
            ann.bind("a", query.format(s=s)).execute("a", 10).sync() if kind == "portal" else ann.query(f"DECLARE c CURSOR FOR {query.format(s=s)}; FETCH 10 FROM c")
            readers.append((kind, ann))
        print(name, own.outcome(text.format(s=s)), [short(ann.execute("a").sync() if kind == "portal" else ann.outcome("FETCH ALL FROM c")) for kind, ann in readers], flush=True)
        [ann.sock.close() for _, ann in readers]
    ann = Wire(cluster.port, "ann")
    ann.query("CREATE TABLE t AS SELECT i FROM generate_series(1, 3000) i; CREATE TABLE w (i int); GRANT ALL ON t, w TO team; GRANT ALL ON SCHEMA ann TO team")
    for text in ["SET ROLE team", "CREATE TABLE x (i int)", "DROP TABLE t", "ALTER TABLE t RENAME TO u", "ALTER TABLE t ADD COLUMN j int", "TRUNCATE t", "ALTER TABLE t OWNER TO team",
                 "UPDATE t SET i = 0", "CREATE INDEX ON t (i)", "SET TIME ZONE 'Asia/Tokyo'", "SET search_path = public", "SET statement_timeout = '200ms'"]:
        for query in "SELECT i FROM ann.t", "INSERT INTO ann.w SELECT generate_series(1, 3000) RETURNING i", "SELECT oid FROM pg_class", "SHOW ALL", "EXPLAIN SELECT * FROM ann.t":
            seen = []
            for user in "ann", "tidemark":
                sql = Wire(cluster.port, user)
                sql.query("SET search_path = ann"), sql.query("BEGIN")
                seen.append([short(sql.bind("a", query).execute("a", 1).sync()), short(sql.outcome(text)), short(sql.execute("a", 2).sync())])
                sql.sock.close()
            if seen[0] != seen[1] or isinstance(seen[0][2], str):
                print(text, "|", query, seen)
    for user in "ann", "tidemark":
        sql, began = Wire(cluster.port, user), time.monotonic()
        sql.query("BEGIN"), sql.bind("a", "SELECT * FROM ann.t")
        print(user, sum(len(sql.execute("a", 10).sync()) for _ in range(300)), time.monotonic() - began)
        sql.query("ROLLBACK")
    for user in "ann", "tidemark":
        for query in "SELECT current_user, i FROM ann.t LIMIT 1", "SELECT current_user, pg_has_role('ann', 'MEMBER')", "SELECT current_setting('TimeZone'), '2020-01-01 00:00+00'::timestamptz::text, current_date":
            sql = Wire(cluster.port, user)
            sql.query("BEGIN"), sql.bind("a", query).sync(), sql.query("SET ROLE team; SET TIME ZONE 'Asia/Tokyo'")
            print(user, query, sql.execute("a").sync())
    counts, end = collections.Counter(), time.monotonic() + 25

    def swap():
        while time.monotonic() < end:
            counts["swap " + str(short(ann.outcome("CREATE TABLE n (i int); INSERT INTO n VALUES (1); DROP TABLE t; ALTER TABLE n RENAME TO t")))] += 1

    def use(name, step):
        sql = Wire(cluster.port, "ann")
        while time.monotonic() < end:
            outcome = step(sql)
            counts[f"{name} {'ok' if isinstance(outcome, list) else str(outcome)[:70]}"] += 1
            sql.outcome("ROLLBACK; CLOSE ALL")
            time.sleep(0.003)

    steps = {text: lambda sql, text=text: sql.outcome(text) for text in (
        "SELECT * FROM t", "BEGIN; SELECT * FROM t", "SELECT 1; SELECT * FROM t", "SELECT count(*) FROM t; SELECT * FROM t", "COPY t TO STDOUT", "INSERT INTO t VALUES (2)", "UPDATE t SET i = 3 WHERE i = 2",
        "INSERT INTO w SELECT * FROM t", "BEGIN; INSERT INTO t VALUES (2); COMMIT", "BEGIN; DECLARE c CURSOR FOR SELECT * FROM t; FETCH ALL FROM c", "EXPLAIN SELECT * FROM t")}
    steps["extended"] = lambda sql: sql.bind("", "SELECT * FROM t").execute("").sync()
    steps["driver's block"] = lambda sql: sql.bind("", "BEGIN").execute("").bind("", "SELECT * FROM t").execute("").sync()
    steps["extended write"] = lambda sql: sql.bind("", "INSERT INTO t VALUES (2)").execute("").sync()
    threads = [threading.Thread(target=swap)] + [threading.Thread(target=use, args=each) for each in steps.items()]
    [each.start() for each in threads], [each.join() for each in threads]
    print(*sorted(counts.items()), sep="\n")


bar(check)

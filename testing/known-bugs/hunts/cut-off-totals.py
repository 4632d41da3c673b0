#!/usr/bin/env python3
"""A view's owner replaces it in many ways beneath another team's totals, whose events Kafka no longer has. Prints what becomes of them.

    PYTHONPATH=testing/known-bugs python3 testing/known-bugs/hunts/cut-off-totals.py
"""
import sys, time
from concurrent.futures import ThreadPoolExecutor
from rig import Rig, bar, until
from wirelib import Wire, start

R = "CREATE OR REPLACE VIEW {p} AS "
WAYS = {
    "false": [R + "SELECT v FROM sales WHERE false"],
    "limit": [R + "SELECT v FROM sales LIMIT 0"],
    "other_topic": [R + "SELECT v FROM empty"],
    "generator": [R + "SELECT item_id::int AS v FROM made WHERE item_id < 0"],
    "union": [R + "SELECT v FROM sales UNION ALL SELECT v FROM empty", R + "SELECT v FROM empty"],
    "constant": [R + "SELECT 1 AS v"],
    "function": ["CREATE OR REPLACE FUNCTION f{p}(x int) RETURNS boolean LANGUAGE sql IMMUTABLE AS 'SELECT false'"],
    "late": [R + "SELECT v FROM late"],
    "new_stub": ["CREATE TABLE s{p} (v int); " + R + "SELECT v FROM s{p}"],
    "new_view": ["CREATE VIEW s{p} AS SELECT v FROM stub; " + R + "SELECT v FROM s{p}"],
    "new_mv": ["CREATE MATERIALIZED VIEW s{p} AS SELECT v FROM stub; " + R + "SELECT v FROM s{p}"],
    "twice": [R + "SELECT v + 0 AS v FROM sales; " + R + "SELECT v FROM stub"],
    "with_write": ["BEGIN; CREATE TABLE s{p} (v int); INSERT INTO s{p} VALUES (1); " + R + "SELECT v FROM s{p}; COMMIT"],
    "through_mv": [R + "SELECT v FROM counted"],
    "keyed": [R + "SELECT v FROM keyed"],
    "subquery": [R + "SELECT v FROM stub WHERE v IN (SELECT v FROM counted)"],
    "unused": [R + "SELECT stub.v FROM stub LEFT JOIN keyed USING (v)"],
    "same_name": [R + "SELECT v FROM abroad"],
    "same_name_left": [R + "SELECT v FROM abroad"],
    "system": [R + "SELECT count(*)::int AS v FROM tidemark.rejected_events"],
    "harmless": [R + "SELECT v, v + 1 AS w FROM sales"],
}

BEFORE = {"function": "WHERE fp_function(v)", "same_name_left": "UNION ALL SELECT v FROM abroad"}
WAYS = {name: WAYS[name] for name in sys.argv[1:] or WAYS}


def check(rig):
    with Rig() as other:
        rig.start_broker(), other.start_broker()
        other.producer().create("sales")
        probe(rig, other)


def probe(rig, other):
    cluster, _ = start(rig, "CREATE USER ann", "CREATE USER bob", "CREATE SCHEMA AUTHORIZATION ann", "CREATE SCHEMA AUTHORIZATION bob", "GRANT pg_create_source TO ann")
    kafka, ann, bob = rig.producer(), Wire(cluster.port, "ann"), Wire(cluster.port, "bob")
    kafka.create("sales"), kafka.create("empty"), kafka.send("sales", None, b'{"v": 5}'), kafka.send("sales", None, b'{"v": 7}')
    for text in (rig.source("sales", "v int"), rig.source("empty", "v int"), other.source("abroad", "v int", topic="sales"),
                 rig.source("keyed", "v int, PRIMARY KEY (v)", topic="empty", envelope="upsert"), "CREATE MATERIALIZED VIEW counted AS SELECT v FROM empty GROUP BY 1", "CREATE TABLE stub (v int); GRANT USAGE ON SCHEMA ann TO bob",
                 f"CREATE SOURCE made (item_id bigint) WITH (connector = 'marketplace', stream = 'orders', rate = '1', start = '{int(time.time()) * 1000}')"):
        ann.query(text)
    for p in WAYS:
        ann.query(f"CREATE FUNCTION fp_{p}(x int) RETURNS boolean LANGUAGE sql IMMUTABLE AS 'SELECT x > 0'")
        ann.query(f"CREATE VIEW p_{p} AS SELECT v FROM sales {BEFORE.get(p, '')}; GRANT SELECT ON p_{p} TO bob")
    bob.query(";".join(f"CREATE MATERIALIZED VIEW total_{p} AS SELECT sum(v) FROM ann.p_{p}" for p in WAYS))
    until(lambda: all(bob.read(f"SELECT * FROM total_{p}") == ["12"] for p in WAYS), 30)
    kafka.delete_before("sales", 2)
    print(ann.outcome(rig.source("late", "v int", topic="sales")))

    def attempt(p):
        ann, bob = Wire(cluster.port, "ann"), Wire(cluster.port, "bob")
        texts = WAYS[p] + [R + "SELECT v FROM sales", "DROP VIEW {p} CASCADE"]
        lines = [f"  {text[:90]} -> {str(ann.outcome(text.format(p='p_' + p)))[:230]} TOTAL {bob.outcome(f'SELECT * FROM total_{p}')}" for text in texts]
        print(p, *lines, sep="\n", flush=True)

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(attempt, WAYS))


bar(check)

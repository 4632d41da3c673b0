#!/usr/bin/env python3
"""Fills the room for privileges with unequal lists, on nodes of 1 GiB, and then uses the cluster as people and tools do. No node may die.

    NODES=3 PYTHONPATH=testing/known-bugs python3 testing/known-bugs/hunts/full-catalog-in-use.py
"""
import os, time
from rig import Short, bar, until
from wirelib import Wire, start


def several(form, first, count):
    return "; ".join(form.format(i=i) for i in range(first, first + count))


def check(rig):
    cluster, admin = start(rig, "CREATE TABLE beat (n int)", nodes=int(os.environ.get("NODES", 1)))
    admin = Wire(cluster.port)

    def step(text, sql=admin):
        began = time.monotonic()
        try:
            outcome = sql.outcome(text)
        except OSError as error:
            until(cluster.deaths, 10)
            raise Short(f"{text[:60]}: {error}; {cluster.deaths()}") from None
        print(f"{time.monotonic() - began:.1f} s {text[:70]} -> {len(outcome) if isinstance(outcome, list) else outcome}; {cluster.deaths()}", flush=True)
        return isinstance(outcome, list)

    for first in range(0, 1000, 100):
        admin.read(several("CREATE TABLE t{i} (id int); CREATE USER own{i}; GRANT INSERT ON t{i} TO own{i}", first, 100))
    for first in range(0, 10000, 200):
        if not (step(several("CREATE USER u{i}", first, 200)) and step("GRANT SELECT ON ALL TABLES IN SCHEMA public TO " + ", ".join(f"u{i}" for i in range(first, first + 200)))):
            break
    for text in "SELECT * FROM t1", "SELECT relname FROM pg_class", "SELECT count(*) FROM information_schema.tables", "SELECT relacl FROM pg_class", "SELECT count(*) FROM information_schema.table_privileges":
        step(text, Wire(cluster.port, "u1")), step(text)
    for i in range(5):
        step(f"REVOKE ALL ON ALL TABLES IN SCHEMA public FROM u{i}"), step(f"DROP USER u{i + 10}"), step("INSERT INTO beat VALUES (1)")
    step("BEGIN; " + several("REVOKE ALL ON ALL TABLES IN SCHEMA public FROM u{i}", 20, 20) + "; COMMIT"), step("ROLLBACK")
    first = cluster.deaths()
    cluster.down(), cluster.up("--no-warm-up").session().read("INSERT INTO beat VALUES (1)")
    if first or cluster.deaths():
        raise Short(f"{first}; after a restart {cluster.deaths()}")
    return "all nodes live"


bar(check)

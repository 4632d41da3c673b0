#!/usr/bin/env python3
"""Grows each part of the catalog on nodes of 1 GiB until it is refused, goes on with small DDL, and restarts. No node may die.

Its arguments are patterns for the parts' names, and NODES is their number. Run it as testing/known-bugs/README.md says.
"""
import os, re, sys, time

from rig import Short, SqlError, bar

WIDE = ", ".join(f"c{i} int" for i in range(1500))


def several(form, first, count):
    return "; ".join(form.format(i=i) for i in range(first, first + count))


def grants():
    yield from (several("CREATE TABLE t{i} (id int PRIMARY KEY)", first, 100) for first in range(0, 500, 100))
    for first in range(0, 10000, 100):
        yield several("CREATE USER u{i}", first, 100)
        yield "GRANT SELECT ON ALL TABLES IN SCHEMA public TO " + ", ".join(f"u{i}" for i in range(first, first + 100))


def unequal_grants():
    """Each table has a user of its own, so that no two lists are equal."""
    for first in range(0, 1000, 100):
        yield several("CREATE TABLE t{i} (id int); CREATE USER own{i}; GRANT INSERT ON t{i} TO own{i}", first, 100)
    for first in range(0, 10000, 200):
        yield several("CREATE USER u{i}", first, 200)
        yield "GRANT SELECT ON ALL TABLES IN SCHEMA public TO " + ", ".join(f"u{i}" for i in range(first, first + 200))


def comments():
    yield f"CREATE TABLE a ({WIDE}); CREATE TABLE b ({WIDE})"
    for table in "ab":
        yield from (several(f"COMMENT ON COLUMN {table}.c{{i}} IS '{{i}}{'x' * 9990}'", first, 50) for first in range(0, 1500, 50))


PARTS = {
    "grants": grants(),
    "unequal-lists": unequal_grants(),
    "long-defaults": (several("CREATE TABLE t{i} (a text DEFAULT '{i}" + "x" * 200000 + "')", first, 2) for first in range(0, 2000, 2)),
    "distinct-columns": ("; ".join(f"CREATE TABLE t{i} ({WIDE.replace('c', f'c{i}_')})" for i in range(first, first + 10)) for first in range(0, 2000, 10)),
    "comments": comments(),
    "wide-tables": (several(f"CREATE TABLE t{{i}} ({WIDE})", first, 10) for first in range(0, 2000, 10)),
    "long-views": (several("CREATE VIEW v{i} AS SELECT n FROM beat WHERE n IN (" + ",".join(map(str, range(20000))) + ")", first, 2) for first in range(0, 2000, 2)),
    "long-functions": (several("CREATE FUNCTION f{i}(n int) RETURNS int RETURN CASE n " + " ".join(f"WHEN {k} THEN {k % 7}" for k in range(3000)) + " END", first, 5) for first in range(0, 2000, 5)),
    "listing-views": (several("CREATE MATERIALIZED VIEW v{i} AS SELECT n FROM beat WHERE (n, n + {i}) IN (" + ",".join(f"({k},{k})" for k in range(500)) + ")", first, 2) for first in range(0, 2000, 2)),
    "schemas": (several("CREATE SCHEMA s{i}", first, 1000) for first in range(0, 1000000, 1000)),
    "roles": (several("CREATE ROLE r{i}", first, 500) for first in range(0, 1000000, 500)),
}


def check(rig):
    deaths = []
    for name, statements in PARTS.items():
        if not re.search("|".join(sys.argv[1:]), name):
            continue
        cluster, began, done, end = rig.cluster().up("--nodes", os.environ.get("NODES", 1), "--shards", 8, "--no-warm-up"), time.monotonic(), 0, "the time is over"
        try:
            sql = cluster.session(timeout=100)
            sql.read("CREATE TABLE beat (n int)")
            for statement in statements:
                if time.monotonic() > began + 100:
                    break
                if error := sql.refusal(statement):
                    end = error
                    break
                done += 1
            print(f"{name}: {done} strings in {time.monotonic() - began:.0f} s, then {end}", flush=True)
            for i in range(10):
                sql.refusal(f"CREATE TABLE small{i} (n int)"), sql.refusal(f"DROP TABLE small{i}"), sql.read("INSERT INTO beat VALUES (1)")
        except (OSError, SqlError) as error:
            print(f"{name}: {done} strings in {time.monotonic() - began:.0f} s, then {error}", flush=True)
            time.sleep(3)
        first = cluster.deaths()
        try:
            cluster.down(), cluster.up("--no-warm-up").session().read("INSERT INTO beat VALUES (1)")
            second = cluster.deaths()
        except (OSError, SqlError) as error:
            second = str(error)[:200]
        print(f"{name}: {first or 'all live'}; after a restart: {second or 'all live'}", flush=True)
        deaths += [name] * bool(first or second)
        cluster.down()
    if deaths:
        raise Short(f"nodes died of {deaths}")
    return "all nodes live"


bar(check)

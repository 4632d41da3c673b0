#!/usr/bin/env python3
"""Sends large statements of many shapes to a node of 1 GiB, from one client and then from 24. Each must be answered or refused, and the node must live.

Its arguments are patterns for the shapes' names. Run it as testing/known-bugs/README.md says.
"""
import re, sys, time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from rig import Session, Short, SqlError, bar


def each(form, count, base, between=","):
    return between.join(form.format(i=base + i, j=(base + i) % 1000) for i in range(count))


# Each is a statement with one list, an item, what lies between items, and the lengths for one client and for many.
SHAPES = {
    "bulk-update": ("UPDATE t SET n = CASE %s END WHERE a < 2000", "WHEN a = {i} THEN {j}", " ", 20000, 1000),
    "bulk-update-text": ("UPDATE t SET s = CASE %s END WHERE a < 2000", "WHEN a = {i} THEN 'x{j}'", " ", 20000, 1000),
    "case": ("SELECT max(CASE a %s END) FROM t", "WHEN {i} THEN 'x{j}'", " ", 20000, 1000),
    "ranges": ("SELECT count(*) FROM t WHERE %s", "(a = {i} AND b >= {j})", " OR ", 20000, 800),
    "delete-ranges": ("DELETE FROM t WHERE %s", "(a = {i} AND b > {j})", " OR ", 20000, 800),
    "keys-with-nulls": ("SELECT count(*) FROM t WHERE %s", "(a = {i} AND b = {j} AND s IS NULL)", " OR ", 20000, 800),
    "unequal": ("SELECT count(*) FROM t WHERE %s", "NOT (a = {i} AND b = {j})", " AND ", 20000, 800),
    "not-in": ("SELECT count(*) FROM t WHERE (a, b) NOT IN (%s)", "({i},{j})", ",", 70000, 3000),
    "in": ("SELECT count(*) FROM t WHERE (a, b) IN (%s)", "({i},{j})", ",", 80000, 5000),
    "view-in": ("SELECT count(*) FROM v WHERE (a, b) IN (%s)", "({i},{j})", ",", 80000, 5000),
    "delete-in": ("DELETE FROM t WHERE (a, b, s) IN (%s)", "({i},{j},'no')", ",", 60000, 5000),
    "in-values": ("SELECT count(*) FROM t WHERE (a, b) IN (VALUES %s)", "({i},{j})", ",", 80000, 5000),
    "likes": ("SELECT count(*) FROM t WHERE %s", "s LIKE 'q{i}%'", " OR ", 20000, 800),
    "patterns": ("SELECT count(*) FROM t WHERE a < 50 AND (%s)", "s ~ '^q{i}[a-z]{{1,200}}$'", " OR ", 10000, 300),
    "pivot": ("SELECT %s FROM t GROUP BY b", "sum(CASE WHEN a = {i} THEN n END)", ",", 1600, 500),
    "insert": ("INSERT INTO w VALUES %s", "({i},{j},'x')", ",", 60000, 10000),
    "insert-calls": ("INSERT INTO w VALUES %s", "({i}+1,abs({j}),lower('x{i}'))", ",", 25000, 3000),
    "script": ("%s", "INSERT INTO w VALUES ({i},{j},'x')", ";", 30000, 2000),
    "unions": ("%s", "SELECT a, s FROM t WHERE b = {j} AND n > {i}", " UNION ALL ", 450, 200),
    "scalars": ("SELECT count(*) FROM t WHERE a IN (%s)", "{i}", ",", 240000, 30000),
}


def check(rig):
    cluster, deaths = rig.cluster(), []

    def send(sql):
        try:
            session = Session(cluster.port, timeout=40)
            with session.sock:
                return str(session.refusal(sql) or "ok")[:70]
        except (OSError, SqlError) as error:
            return repr(error)[:70]

    cluster.up("--nodes", 1, "--shards", 8, "--no-warm-up")
    for sql in ("CREATE TABLE t (a int, b int, n bigint, s text, PRIMARY KEY (a, b))", "CREATE TABLE w (a int, b int, s text)",
                "INSERT INTO t SELECT g, g % 1000, 1, 'x' FROM generate_series(1, 5000) g", "CREATE MATERIALIZED VIEW v AS SELECT a, b, count(*) FROM t GROUP BY a, b"):
        cluster.session().read(sql)
    for name, (frame, item, between, one, many) in SHAPES.items():
        for clients, count in ((24, many), (1, one)) if re.search("|".join(sys.argv[1:]), name) else ():
            began = time.monotonic()
            with ThreadPoolExecutor(clients) as pool:
                seen = Counter(pool.map(send, [frame % each(item, count, base, between) for base in range(1 if clients == 1 else 48)]))
            time.sleep(0.5)
            print(f"{name} {clients} x {count}: {time.monotonic() - began:.0f} s {dict(seen)} {cluster.deaths() or ''}", flush=True)
            if cluster.dead():
                deaths.append(f"{name} {clients} x {count}")
                cluster.down(), cluster.up("--no-warm-up")
                break
    if deaths:
        raise Short(f"the node died of {deaths}")
    return "the node lives"


bar(check)

#!/usr/bin/env python3
"""Checks that a PostgreSQL source keeps its tables whole through real failovers, and equals each new primary after its new snapshot.

Transfers run between two tables, with a large transaction now and then. The primary crashes: first under load, then with its source inside a large transaction,
and then inside a new snapshot. Each time a standby that is behind takes over. Every read, on all three nodes, must have the right total, and the views must equal the tables.
Run it as testing/known-bugs/README.md says. It needs PostgreSQL, and takes about three minutes.
"""
import collections, os, random, signal, threading, time

from operatorlib import Postgres, answer, small, state
from rig import Short, SqlError, bar

ROWS = 60000
WHOLE = "SELECT (SELECT sum(n) FROM a) + (SELECT sum(n) FROM b), (SELECT n FROM total), (SELECT count(*) FROM a)"
PRINT = "SELECT sum(a.n::numeric * id), sum(b.n::numeric * id) FROM a JOIN b USING (id)"


def check(rig):
    server, cluster, seen, is_over = Postgres(rig, fsync="off"), small(rig, nodes=3), collections.Counter(), threading.Event()
    sql = cluster.session(timeout=120)
    for table in "ab":
        server.query(f"CREATE TABLE {table} (id int PRIMARY KEY, n int); INSERT INTO {table} SELECT generate_series(1, {ROWS}), 0")
    server.query("CREATE PUBLICATION p FOR TABLE a, b")
    server.follow(sql, "a", "b")
    sql.query("CREATE MATERIALIZED VIEW total AS SELECT sum(n) AS n FROM (SELECT n FROM a UNION ALL SELECT n FROM b) AS both_tables")

    def write(session):
        try:
            while True:
                session.query("UPDATE a SET n = n + 1 WHERE id = %d; UPDATE b SET n = n - 1 WHERE id = %d" % (random.randint(1, ROWS), random.randint(1, ROWS))), time.sleep(0.01)
        except (OSError, SqlError):
            pass

    def read():
        while not is_over.wait(0.1):
            try:
                session = cluster.session(random.randrange(3))
                with session.sock:
                    seen[session.query(WHOLE)[0]] += 1
            except (OSError, SqlError):
                seen["refused"] += 1

    threading.Thread(target=read, daemon=True).start()
    for number, moment in enumerate(["load", "a large transaction", "a new snapshot"]):
        standby = Postgres(rig, f"standby{number}", standby_of=server.port, fsync="off")
        threading.Thread(target=write, args=[server.session()], daemon=True).start()
        time.sleep(2), standby.crash(), time.sleep(1)
        if number:
            server.query("LOCK a, b; UPDATE a SET n = n + 5; UPDATE b SET n = n - 5")
        if number == 2:
            threading.Thread(target=cluster.session(timeout=200).refusal, args=["ALTER SOURCE shop RESUME WITH (snapshot = 'again')"], daemon=True).start()
        deadline = time.monotonic() + 10
        while number and time.monotonic() < deadline and not sql.read("SELECT 1 FROM tidemark.relations WHERE name = 'a' AND state <> 'live'"):
            pass
        server.crash(), standby.start(), standby.query("SELECT pg_promote()")
        server = standby
        server.query("UPDATE a SET n = n + 3 WHERE id < 100; UPDATE b SET n = n - 3 WHERE id < 100")
        is_half = sql.read("SELECT state FROM tidemark.relations WHERE name = 'a'")
        number == 1 and os.kill(cluster.nodes[2]["pid"], signal.SIGKILL)
        sql.read(f"ALTER SOURCE shop SET (port = '{server.port}')"), time.sleep(4)
        before = state(sql)
        sql.read("ALTER SOURCE shop RESUME WITH (snapshot = 'again')")
        if answer(sql, PRINT) != server.query(PRINT):
            raise Short(f"after a failover in {moment}: {answer(sql, PRINT)} for {server.query(PRINT)}")
        print(f"in {moment}, with the table {is_half}: {before[:90]}; equal after the snapshot", flush=True)
    is_over.set()
    if set(seen) - {"refused", f"0 | 0 | {ROWS}"}:
        raise Short(f"wrong reads: {seen}")
    return dict(seen)


bar(check)

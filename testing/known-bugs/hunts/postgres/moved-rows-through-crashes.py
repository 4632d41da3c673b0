#!/usr/bin/env python3
"""Changes keys and large values with asynchronous commits, crashes PostgreSQL eight times, and compares after each."""
import contextlib, random, threading, time

from operatorlib import Postgres, answer, small, state
from rig import Short, SqlError, bar

LARGE = "(SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 200))"
ROWS = "SELECT id, n, md5(big) FROM t"


def check(rig):
    server, sql = Postgres(rig, synchronous_commit="off", wal_writer_delay="1s"), small(rig, nodes=2).session()
    server.query(f"SET synchronous_commit = on; CREATE TABLE t (id int PRIMARY KEY, n int, big text); INSERT INTO t SELECT i, i, {LARGE} FROM generate_series(1, 20) i; CREATE PUBLICATION p FOR TABLE t")
    server.follow(sql, "t")

    def write(session):
        with contextlib.suppress(OSError, SqlError):
            while True:
                session.query(f"UPDATE t SET {random.choice(['id = -id', 'id = -id', 'big = ' + LARGE])} WHERE n = {random.randint(1, 20)}"), time.sleep(0.01)

    for number in range(8):
        threading.Thread(target=write, args=[server.session()], daemon=True).start()
        time.sleep(random.uniform(2, 4)), server.crash(), server.start()
        if (error := server.catch_up(sql)) or answer(sql, ROWS) != sorted(server.query(ROWS)):
            raise Short(f"after crash {number}: {error}, {state(sql)}, {set(answer(sql, ROWS)) ^ set(server.query(ROWS)) if not error else ''}")
    return "equal after each crash"


bar(check)

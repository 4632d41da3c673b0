#!/usr/bin/env python3
"""Once PostgreSQL has failed over to a standby that was behind, max_staleness passes stale rows after later restarts of Tidemark.

Steps: a standby misses some megabytes of log, and is promoted. The source takes a new snapshot there, as the manual says, and is healthy again.
Later the cluster is down for 10 s, in which PostgreSQL sells the item. A client with max_staleness = '2s' reads as soon as the cluster answers. This is done five times.
Right: 57P03, or the new stock. Wrong: the stock from before the outage. The source is paused first, which takes the race with its reader out. RUNNING=1 lets it run.
CONTROL=1 lets the standby miss nothing. It needs PostgreSQL.
"""
import os, threading, time

from operatorlib import CONTROL, Postgres, expect, small
from rig import Short, SqlError, bar

PAUSED = not os.environ.get("RUNNING")


def check(rig):
    primary, cluster = Postgres(rig), small(rig)
    sql = cluster.session()
    primary.query("CREATE TABLE stock (id int PRIMARY KEY, on_hand int); INSERT INTO stock VALUES (1, 9); CREATE PUBLICATION p FOR TABLE stock")
    primary.follow(sql, "stock")
    sql.query("CREATE MATERIALIZED VIEW total AS SELECT sum(on_hand) FROM stock")
    standby = Postgres(rig, "standby", standby_of=primary.port)
    CONTROL or standby.crash()
    primary.query("CREATE TABLE other AS SELECT generate_series(1, 100000)")
    primary.catch_up(sql), time.sleep(2), primary.crash()
    CONTROL or standby.start()
    standby.query("SELECT pg_promote()")
    sql.query(f"ALTER SOURCE shop SET (port = '{standby.port}')")
    expect(sql, "SELECT state FROM tidemark.sources", ["stopped"])
    sql.query("ALTER SOURCE shop RESUME WITH (snapshot = 'again')")
    PAUSED and sql.query("ALTER SOURCE shop PAUSE")
    for left in range(8, 3, -1):
        cluster.down()
        standby.query(f"UPDATE stock SET on_hand = {left}")
        sold = time.monotonic()
        time.sleep(10)
        starting = threading.Thread(target=cluster.up, args=["--no-warm-up"])
        starting.start()
        stale, sql, deadline = [], None, time.monotonic() + 60
        while time.monotonic() < deadline:
            try:
                if not sql:
                    sql = cluster.session()
                    deadline = time.monotonic() + 6
                began = time.monotonic()
                if (rows := sql.query("SET max_staleness = '2s'; TABLE total")) != [str(left)]:
                    stale.append((began - sold, rows))
            except (SqlError, OSError):
                pass
            time.sleep(0.01)
        starting.join()
        if stale:
            raise Short(f"restart {9 - left}: {len(stale)} reads with max_staleness = '2s' gave {stale[0][1]}, from {stale[0][0]:.1f} to {stale[-1][0]:.1f} s after the stock fell to {left}")
    return "no stale answer in five restarts"


bar(check)

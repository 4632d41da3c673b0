#!/usr/bin/env python3
"""Kafka Connect is restarted during Debezium's first snapshot, and a row is deleted meanwhile. It needs what debeziumlib.py says.

Debezium takes the whole snapshot again, marked from "first" to "last", and streams from there. So no delete is sent for the row.
Right: the row goes, or is unknown, or the source stops. CONTROL=1 lets the snapshot end before the restart.
"""
import os, signal
from debeziumlib import Connect, postgres
from rig import Short, SqlError, bar, until

ROWS = 60000


def check(rig):
    rig.start_broker()
    port, server = postgres(rig)
    server.query(f"CREATE TABLE stock (id int PRIMARY KEY, on_hand int); ALTER TABLE stock REPLICA IDENTITY FULL; INSERT INTO stock SELECT generate_series(1, {ROWS}), 5")
    sql = rig.cluster().up("--nodes", 1, "--shards", 2, "--no-warm-up").session()
    rig.producer().create("shop.public.stock")
    sql.query(rig.source("stock", "id int PRIMARY KEY, on_hand int", topic="shop.public.stock", envelope="debezium"))
    sql.query("CREATE MATERIALIZED VIEW total AS SELECT count(*), sum(on_hand) FROM stock")
    connect = Connect(rig, port, {"shop": {}}).start()

    def has(key):
        return sql.read(f"SELECT on_hand FROM stock WHERE id = {key}")

    until(lambda: has(1), 90, 0.05)
    if os.environ.get("CONTROL"):
        until(lambda: has(ROWS) and connect.logged("Processing messages"), 90)
    connect.stop(signal.SIGTERM)
    print("Connect has stopped at", sql.read("SELECT * FROM total"), flush=True)
    server.query("DELETE FROM stock WHERE id = 1")
    streams = connect.logged("Processing messages")
    connect.start()
    until(lambda: connect.logged("Processing messages") > streams, 120)
    server.query("INSERT INTO stock VALUES (0, 0)")
    try:
        if not until(lambda: has(0) or sql.complaint("stock"), 90):
            raise OSError("Debezium does not stream")
        if complaint := sql.complaint("stock"):
            return complaint
        got, right = sql.read("SELECT * FROM total"), server.query("SELECT count(*), sum(on_hand) FROM stock")
        if got != right:
            raise Short(f"the deleted item has {has(1)} on hand, and the totals are {got} instead of {right}, with no error")
    except SqlError as error:
        if error.code not in ("55000", "57P03"):
            raise
        return f"refused: {error}"
    return f"the totals are {got}"


bar(check)

#!/usr/bin/env python3
"""An older copy of PostgreSQL is followed in silence if the source has read no transaction since its last new snapshot.

Steps: PostgreSQL's disk is copied. An item is sold, and the source takes a new snapshot. PostgreSQL is then put back from the copy, in which the item is in stock,
and writes more log for another table than it has lost, before Tidemark reaches it.
Right: the source stops, or its table equals PostgreSQL's. Wrong: it runs, and keeps the lost sale. CONTROL=1 takes no new snapshot. It needs PostgreSQL.
"""
import shutil, subprocess, time

from operatorlib import CONTROL, Postgres, answer, small, state
from rig import Short, bar, until

STOCK = "SELECT * FROM stock ORDER BY id"


def check(rig):
    server, sql = Postgres(rig), small(rig).session()
    server.query("CREATE TABLE stock (id int PRIMARY KEY, on_hand int); INSERT INTO stock VALUES (1, 1), (2, 1); CREATE PUBLICATION p FOR TABLE stock")
    server.follow(sql, "stock")
    server.crash(), subprocess.run(["cp", "-a", server.folder, rig.folder / "copy"], check=True), server.start()
    server.query("UPDATE stock SET on_hand = 0 WHERE id = 1"), server.catch_up(sql)
    CONTROL or sql.query("ALTER SOURCE shop RESUME WITH (snapshot = 'again')")
    server.crash(), shutil.rmtree(server.folder), (rig.folder / "copy").rename(server.folder)
    server.port = next(rig.spare_ports)
    server.start(), server.query("CREATE TABLE other AS SELECT generate_series(1, 10000)")
    server.query("UPDATE stock SET on_hand = 7 WHERE id = 2")
    sql.query(f"ALTER SOURCE shop SET (port = '{server.port}')")
    if until(lambda: state(sql).startswith("stopped"), 10):
        return state(sql)
    server.catch_up(sql), time.sleep(1)
    if answer(sql, STOCK) != server.query(STOCK):
        raise Short(f"the source is {state(sql)!r}, with {answer(sql, STOCK)} where PostgreSQL has {server.query(STOCK)}")
    return "the table equals PostgreSQL's"


bar(check)

#!/usr/bin/env python3
"""A source that has stopped at an older copy of its PostgreSQL follows that copy after a plain RESUME, and its tables stay wrong.

Steps: a standby has a copy of the source's slot, as Patroni and PostgreSQL 17 keep one. It misses a load of another table and the last sale, and is promoted.
It takes another sale, and writes more log than it has missed. The source rightly stops. The operator runs ALTER SOURCE … RESUME.
Right: the source stays stopped until a new snapshot, or its table equals PostgreSQL's. Wrong: it runs, with the lost sale and without the new one.
CONTROL=1 lets the standby miss nothing. It needs PostgreSQL.
"""
import subprocess, time

from operatorlib import CONTROL, Postgres, answer, small, state
from rig import Short, bar, until

STOCK = "SELECT * FROM stock ORDER BY id"
CONFIRMED = "SELECT confirmed_flush_lsn FROM pg_replication_slots"


def check(rig):
    primary, sql = Postgres(rig), small(rig).session()
    primary.query("CREATE TABLE stock (id int PRIMARY KEY, on_hand int); INSERT INTO stock VALUES (1, 1), (2, 1), (3, 1); CREATE PUBLICATION p FOR TABLE stock")
    primary.follow(sql, "stock")
    standby = Postgres(rig, "standby", standby_of=primary.port)
    standby.crash()
    subprocess.run(["cp", "-a", primary.folder / "pg_replslot", standby.folder], check=True)
    if CONTROL:
        standby.start()
    primary.query("CREATE TABLE earlier AS SELECT generate_series(1, 200000)")
    primary.query("UPDATE stock SET on_hand = 0 WHERE id = 1")
    primary.catch_up(sql), time.sleep(2), primary.crash()
    if CONTROL:
        standby.crash()
    standby.start(), standby.query("SELECT pg_promote()")
    standby.query("UPDATE stock SET on_hand = 0 WHERE id = 2")
    standby.query("CREATE TABLE other AS SELECT generate_series(1, 600000)")
    before = standby.query(CONFIRMED)
    sql.query(f"ALTER SOURCE shop SET (port = '{standby.port}')")
    until(lambda: state(sql).startswith("stopped"), 10)
    print(f"the standby's slot has gone from {before} to {standby.query(CONFIRMED)}, and the source is", state(sql))
    for attempt in 1, 2:
        if state(sql).startswith("stopped"):
            print(f"RESUME {attempt}:", sql.refusal("ALTER SOURCE shop RESUME") or "succeeds")
            time.sleep(4)
            print(state(sql))
    standby.query("UPDATE stock SET on_hand = 7 WHERE id = 3")
    if error := standby.catch_up(sql):
        return f"it does not follow: {error}"
    if answer(sql, STOCK) != standby.query(STOCK):
        raise Short(f"the source is {state(sql)!r} and has caught up, with {answer(sql, STOCK)} where PostgreSQL has {standby.query(STOCK)}")
    return "the table equals PostgreSQL's"


bar(check)

#!/usr/bin/env python3
"""After PostgreSQL has failed over to a standby that was behind, wait_for_lsn returns at once for writes that Tidemark has never seen.

Steps: a standby misses some log of another table, and is promoted. The source still has the old primary's address, and shows `unreachable`.
A client sells an item at the new primary, gives pg_current_wal_lsn() to wait_for_lsn, and reads the stock.
Right: the wait goes on or fails, or the read has the sale. Wrong: it returns, and the item is in stock.
CONTROL=1 lets the standby miss nothing. It needs PostgreSQL.
"""
import time

from operatorlib import CONTROL, Postgres, answer, small, state
from rig import Short, bar


def check(rig):
    primary, sql = Postgres(rig), small(rig).session()
    primary.query("CREATE TABLE stock (id int PRIMARY KEY, on_hand int); INSERT INTO stock VALUES (1, 1); CREATE PUBLICATION p FOR TABLE stock")
    primary.follow(sql, "stock")
    standby = Postgres(rig, "standby", standby_of=primary.port)
    CONTROL or standby.crash()
    primary.query("CREATE TABLE other AS SELECT generate_series(1, 10000)")
    primary.catch_up(sql), time.sleep(2), primary.crash()
    CONTROL or standby.start()
    standby.query("SELECT pg_promote()"), time.sleep(5)
    standby.query("UPDATE stock SET on_hand = 0")
    if error := standby.catch_up(sql, 10):
        return f"the wait gives {error}"
    if (rows := answer(sql, "SELECT on_hand FROM stock")) == ["1"]:
        raise Short(f"wait_for_lsn has returned, the sold item is in stock, and the source is {state(sql)[:60]!r}")
    return f"the read gives {rows}"


bar(check)

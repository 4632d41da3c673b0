#!/usr/bin/env python3
"""A value that is fetched for a changed key is too long. The source hangs and shows `running`, and queries get its old rows.

Steps: one transaction changes the key of a row with a large value, and then makes that value 20 MB long. An item is sold after that.
Right: the source stops, or the sale shows. CONTROL=1 keeps the key, and VALUE=array uses an array of two dimensions. It needs PostgreSQL.
"""
import os

from operatorlib import CONTROL, Postgres, answer, small, state
from rig import Short, bar, until

LARGE = "(SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 200))"
MISFIT = "'{{a},{b}}'" if os.environ.get("VALUE") == "array" else "ARRAY[repeat('a', 20000000)]"


def check(rig):
    server, sql = Postgres(rig), small(rig).session()
    server.query(f"CREATE TABLE stock (id int PRIMARY KEY, n int, notes text[]); INSERT INTO stock VALUES (1, 1, NULL), (2, 1, ARRAY[{LARGE}]); CREATE PUBLICATION p FOR TABLE stock")
    server.follow(sql, "stock")
    server.query(f"UPDATE stock SET id = {2 if CONTROL else 3} WHERE id = 2; UPDATE stock SET notes = {MISFIT} WHERE id > 1")
    server.query("UPDATE stock SET n = 0 WHERE id = 1")
    if not until(lambda: answer(sql, "SELECT n FROM stock WHERE id = 1", 0) != ["1"], 90):
        raise Short(f"after 90 s the sold item is still served, and the source shows {state(sql)}")
    return f"the source shows {state(sql)}"


bar(check)

#!/usr/bin/env python3
"""Two lone upserts of the same keys, with a long WHERE, both succeed with a result that neither order gives.

Steps: one of two rows is 'open' and the other 'held'. At once, one upsert of both keys holds the open ones, and another opens the held ones.
Right: both rows end the same, as in 0.6.0, or one upsert gets 40001. CONTROL=1 has a short WHERE.
"""
from concurrent.futures import ThreadPoolExecutor

from operatorlib import CONTROL, small
from rig import Short, bar

ROUNDS = 20
BARRED = " OR ".join(f"(t.shop = {i} AND t.id < {i})" for i in range(1, 10 if CONTROL else 900))


def check(rig):
    cluster = small(rig)
    sessions, odd = [cluster.session(), cluster.session()], []
    sessions[0].read("CREATE TABLE t (id int PRIMARY KEY, shop int, state text)")

    def change(session, old, new):
        return session.refusal(f"INSERT INTO t VALUES (1, 0, '{new}'), (2, 0, '{new}') ON CONFLICT (id) DO UPDATE SET state = excluded.state WHERE t.state = '{old}' AND NOT ({BARRED})")

    with ThreadPoolExecutor(2) as pool:
        for _ in range(ROUNDS):
            sessions[0].read("TRUNCATE t; INSERT INTO t VALUES (1, 0, 'open'), (2, 0, 'held')")
            errors = list(pool.map(change, sessions, ["open", "held"], ["held", "open"]))
            rows = sessions[0].read("SELECT state FROM t ORDER BY id")
            if not any(errors) and rows[0] != rows[1]:
                odd.append(rows)
    if odd:
        raise Short(f"in {len(odd)} of {ROUNDS} rounds both succeeded, and left {odd[0]}")
    return f"all {ROUNDS} rounds fit an order"


bar(check)

#!/usr/bin/env python3
"""After a large load, a transaction cannot upsert with a long or costly clause, and the advice to add RETURNING fails too.

Steps: a transaction inserts 400,000 rows and upserts one, first with a CASE of 6,000 branches, and then with 25 patterns on 2 MB.
Right: it commits, as in 0.6.0, at least once the error's advice is followed. CONTROL=1 loads 1,000 rows.
"""
from operatorlib import CONTROL, small
from rig import Short, bar, parts

CASE = "CASE t.n " + " ".join(f"WHEN {i} THEN {i + 1}" for i in range(6000)) + " END"
SCORE = " + ".join(f"(t.body ~* '(bad|worse) +word{i}')::int" for i in range(25))


def check(rig):
    sql = small(rig).session(timeout=200)

    def load(value):
        sql.read("DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, n bigint, body text)")
        sql.read("INSERT INTO t VALUES (0, 0, repeat('some words of a text ', 100000))")
        text = (f"INSERT INTO t SELECT i, 0, repeat('x', 100) FROM generate_series(1, {1000 if CONTROL else 400000}) i;"
                f"INSERT INTO t (id) VALUES (0) ON CONFLICT (id) DO UPDATE SET n = {value}")
        error = sql.refusal(text)
        if advised := error and "add RETURNING" in str(error):
            error = sql.refusal(text + " RETURNING 1")
        if error:
            raise Short(f"{'with RETURNING, as advised, ' if advised else ''}it got {error}")
        return "it committed"

    return parts({"long": lambda: load(CASE), "costly": lambda: load(SCORE)})


bar(check)

#!/usr/bin/env python3
"""An upsert is refused as too costly, although none of its rows takes more than about a tenth of a second.

Steps: an upsert scores 95 stored documents by 15 patterns. The last 32 have 63 kB, and the others are short.
Right: it succeeds, as in 0.6.0. CONTROL=1 proposes the same rows with the long ones first.
"""
from operatorlib import CONTROL, small
from rig import Short, bar

SCORE = " + ".join(f"(d.body ~* '(bad|worse) +word{i}')::int" for i in range(15))


def check(rig):
    sql = small(rig).session(timeout=200)
    sql.read("CREATE TABLE d (id int PRIMARY KEY, score int, body text)")
    sql.read("INSERT INTO d SELECT i, NULL, repeat('some words of a text ', CASE WHEN i < 64 THEN 1 ELSE 3000 END) FROM generate_series(1, 95) i")
    rows = ", ".join(f"({i})" for i in sorted(range(1, 96), reverse=bool(CONTROL)))
    if error := sql.refusal(f"INSERT INTO d (id) VALUES {rows} ON CONFLICT (id) DO UPDATE SET score = {SCORE}"):
        raise Short(f"the upsert got {error}")
    return f"{sql.read('SELECT count(score) FROM d')[0]} rows were scored"


bar(check)

#!/usr/bin/env python3
"""A view cannot be created over small rows that each take some tens of milliseconds.

Steps: a table has 2,000 short documents, and then 800 of 2 kB. A new view counts which of 150 patterns each matches.
Right: it is built, as in 0.6.0. CONTROL=1 has 100 documents of 2 kB.
"""
import time

from operatorlib import CONTROL, small
from rig import Short, bar

SCORE = " + ".join(f"(body ~* '(bad|worse) +word{i}')::int" for i in range(150))


def check(rig):
    sql = small(rig).session(timeout=280)
    sql.read("CREATE TABLE docs (id int PRIMARY KEY, body text)")
    sql.read("INSERT INTO docs SELECT i, 'short' FROM generate_series(1, 2000) i")
    sql.read(f"INSERT INTO docs SELECT 10000 + i, repeat('some words of a text ', 100) FROM generate_series(1, {100 if CONTROL else 800}) i")
    began = time.monotonic()
    if error := sql.refusal(f"CREATE MATERIALIZED VIEW scores AS SELECT id, {SCORE} AS score FROM docs"):
        raise Short(f"after {time.monotonic() - began:.0f} s, CREATE got {error}")
    return f"{sql.read('SELECT count(*) FROM scores')[0]} rows were scored in {time.monotonic() - began:.0f} s"


bar(check)

#!/usr/bin/env python3
"""A view whose expressions take long on one row holds up every commit for over 10 s at each try, until it is set aside.

Steps: a view counts which of 150 patterns a document matches, and a document of 4 MB is inserted.
Right: writes to another table wait for less than 10 s. CONTROL=1 inserts a short document.
"""
import contextlib, os, threading, time

from operatorlib import CONTROL, small
from rig import Short, SqlError, bar

PATTERNS, SECONDS = int(os.environ.get("PATTERNS", 150)), int(os.environ.get("SECONDS_WATCHED", 45))


def check(rig):
    cluster = small(rig, nodes=3)
    sql, confirmed, outcome = cluster.session(timeout=300), [], []
    score = " + ".join(f"(body ~* '(bad|worse) +word{i}')::int" for i in range(PATTERNS))
    for statement in "CREATE TABLE beat (n int)", "CREATE TABLE docs (id int PRIMARY KEY, body text)", f"CREATE MATERIALIZED VIEW scores AS SELECT id, {score} AS score FROM docs":
        sql.read(statement)

    def send():
        with contextlib.suppress(OSError):
            error = sql.refusal(f"INSERT INTO docs VALUES (1, repeat('some words of a text ', {1 if CONTROL else 200000}))")
            outcome.append(f"{error or 'success'} after {time.monotonic() - began:.0f} s")

    time.sleep(5)
    began, generations = time.monotonic(), cluster.logged("Starting generation")
    threading.Thread(target=send, daemon=True).start()
    while time.monotonic() < began + SECONDS:
        with contextlib.suppress(OSError, SqlError):
            cluster.session(1, timeout=5).query("INSERT INTO beat VALUES (1)")
            confirmed.append(time.monotonic())
        time.sleep(0.2)
    gap = max(b - a for a, b in zip([began, *confirmed], [*confirmed, time.monotonic()]))
    figure = f"other writes waited up to {gap:.0f} s of {SECONDS}, with {cluster.logged('Starting generation') - generations} rollbacks; the client got {outcome or 'no answer'}"
    if gap >= 10:
        raise Short(figure)
    return figure


bar(check)

#!/usr/bin/env python3
"""An UPDATE that takes long on one row stops every commit of the cluster. Each worker in turn is left out for it, and the next one runs it again.

Steps: a row has a document of 4 MB, and one UPDATE by its key counts which of 150 patterns it matches.
Right: it runs outside the epoch or is refused, and writes to another table wait for less than 10 s. CONTROL=1 computes the same in a SELECT.
"""
import contextlib, os, threading, time

from operatorlib import CONTROL, small
from rig import Short, SqlError, bar

PATTERNS, SECONDS = int(os.environ.get("PATTERNS", 150)), int(os.environ.get("SECONDS_WATCHED", 60))


def check(rig):
    cluster = small(rig, nodes=3)
    sql, confirmed, outcome = cluster.session(timeout=300), [], []
    for statement in "CREATE TABLE beat (n int)", "CREATE TABLE docs (id int PRIMARY KEY, body text, score int)", "INSERT INTO docs VALUES (1, repeat('some words of a text ', 200000), 0)":
        sql.read(statement)
    score = " + ".join(f"(body ~* '(bad|worse) +word{i}')::int" for i in range(PATTERNS))

    def send():
        with contextlib.suppress(OSError):
            error = sql.refusal(f"SELECT {score} FROM docs WHERE id = 1" if CONTROL else f"UPDATE docs SET score = {score} WHERE id = 1")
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

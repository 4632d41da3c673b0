#!/usr/bin/env python3
"""One query with 4,000 regular expressions, each with a counted repetition, kills a node of 1 GiB with OutOfMemoryError. It has 300 kB, and reads one row.

A compiled pattern counts as one step of 384 bytes, whatever its size. Right: an answer or a refusal, and no node dies. CONTROL=1 has `+` for the counts.
"""
import os, time

from operatorlib import CONTROL, small
from rig import Short, SqlError, bar

PATTERNS = int(os.environ.get("PATTERNS", 4000))


def check(rig):
    cluster = small(rig, nodes=os.environ.get("NODES", 1))
    sql, count = cluster.session(timeout=120), "+" if CONTROL else "{1,255}"
    sql.read("CREATE TABLE links (url text); INSERT INTO links VALUES ('x')")
    try:
        outcome = sql.query("SELECT count(*) FROM links WHERE " + " OR ".join(f"url ~ '^shop{i}[.][a-z]{count}[.][a-z]{count}/[a-z0-9]{count}/[a-z0-9]{count}$'" for i in range(PATTERNS)))
    except (OSError, SqlError) as error:
        outcome = error
    time.sleep(5)
    if cluster.deaths():
        raise Short(f"{cluster.deaths()}; the client got: {outcome}")
    return f"all nodes live, and the client got: {outcome}"


bar(check)

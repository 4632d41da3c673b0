#!/usr/bin/env python3
"""One DELETE with a long OR of `(item = … AND version < …)`, a statement of 700 kB, kills a node of 1 GiB with OutOfMemoryError.

The table has 5,000 short rows. Right: the rows are deleted, or a refusal changes nothing, as a SELECT with that condition gets. No node dies.
With NODES=3 its worker is left out instead, and the client gets 57P03. CONTROL=1 compares with `=`, so that the alternatives are one list of keys.
"""
import os, time

from operatorlib import CONTROL, small
from rig import Short, SqlError, bar

TERMS = int(os.environ.get("TERMS", 20000))


def check(rig):
    cluster = small(rig, nodes=os.environ.get("NODES", 1))
    sql = cluster.session(timeout=120)
    sql.read("CREATE TABLE prices (item int, version int, PRIMARY KEY (item, version))")
    sql.read("INSERT INTO prices SELECT g, 0 FROM generate_series(1, 5000) g")
    try:
        outcome = sql.refusal("DELETE FROM prices WHERE " + " OR ".join(f"(item = {i} AND version {'=' if CONTROL else '<'} {i % 1000})" for i in range(TERMS)))
    except (OSError, SqlError) as error:
        outcome = error
    time.sleep(5)
    if cluster.deaths():
        raise Short(f"{cluster.deaths()}; the client got: {outcome}")
    return f"all nodes live, and the client got: {outcome or 'DELETE'}"


bar(check)

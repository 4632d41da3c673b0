#!/usr/bin/env python3
"""Beside 500 tables, users are created by the hundred and get SELECT ON ALL TABLES. Nodes of 1 GiB die with OutOfMemoryError before any GRANT is refused.

Right: each GRANT takes effect or gets 54000, as docs/limits.md says, and no node dies. CONTROL=1 makes the users members of one role that has the privileges.
"""
import contextlib, os, time

from operatorlib import CONTROL, small
from rig import Short, SqlError, bar, until

AT_ONCE = int(os.environ.get("AT_ONCE", 100))


def check(rig):
    cluster = small(rig, nodes=os.environ.get("NODES", 3))
    sql, users = cluster.session(timeout=90), 0
    for first in range(0, 500, 100):
        sql.read("; ".join(f"CREATE TABLE t{i} (id int PRIMARY KEY)" for i in range(first, first + 100)))
    sql.read("CREATE ROLE readers; GRANT SELECT ON ALL TABLES IN SCHEMA public TO readers")
    try:
        for users in range(0, 3000, AT_ONCE):
            names = [f"u{i}" for i in range(users, users + AT_ONCE)]
            sql.read("; ".join(f"CREATE USER {name}" for name in names))
            sql.read(f"GRANT {'readers' if CONTROL else 'SELECT ON ALL TABLES IN SCHEMA public'} TO {', '.join(names)}")
        outcome = "all took effect"
    except (OSError, SqlError) as error:
        outcome = error
    if until(cluster.dead, 10):
        time.sleep(5)
        deaths = cluster.deaths()
        cluster.down()
        with contextlib.suppress(OSError, SqlError):
            cluster.up("--no-warm-up", "--timeout", 60).session().read("REVOKE ALL ON ALL TABLES IN SCHEMA public FROM u0")
        until(cluster.dead, 10)
        raise Short(f"at {users} users, {deaths}, and the client got: {outcome}; after a restart and a REVOKE, {cluster.deaths() or 'all run'}")
    return f"all nodes live at {users} users: {outcome}"


bar(check)

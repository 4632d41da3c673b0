"""With privileges that their limit accepts, no tool can list tables or columns.

Steps: on a node of 1 GiB, 3,500 users may read 500 tables. One of them asks for a table's columns.
Right: the column, or else the GRANT is refused. The error's advice, to narrow the query, cannot be followed. CONTROL=1 has 500 users.
"""
from rig import Short, bar
from wirelib import CONTROL, Wire, start


def check(rig):
    cluster, admin = start(rig, "; ".join(f"CREATE TABLE t{i} (id int)" for i in range(500)))
    for first in range(0, 500 if CONTROL else 3500, 500):
        users = [f"u{i}" for i in range(first, first + 500)]
        admin.read("; ".join(f"CREATE USER {user}" for user in users))
        if refusal := admin.refusal("GRANT SELECT ON ALL TABLES IN SCHEMA public TO " + ", ".join(users)):
            return f"the GRANT gave {refusal}"
    columns = Wire(cluster.port, "u1").outcome("SELECT column_name FROM information_schema.columns WHERE table_name = 't1' LIMIT 1")
    if columns != ["id"]:
        raise Short(f"the query gave {columns}")
    return "the column is listed"


bar(check)

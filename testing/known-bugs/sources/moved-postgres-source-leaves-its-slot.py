#!/usr/bin/env python3
"""A source moves to another PostgreSQL server, and is dropped later. Its slot stays on the first, which keeps all its log from then on.

Steps: set the other port, take the new snapshot that the stop advises, and drop the source. Both servers answer throughout.
Right: neither has a slot. CONTROL=1 takes the snapshot without a move. It needs PostgreSQL.
"""
from operatorlib import CONTROL, Postgres, small
from rig import Short, bar, until


def check(rig):
    servers, sql = [Postgres(rig), Postgres(rig, "other")], small(rig).session()
    for server in servers:
        server.query("CREATE TABLE stock (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE stock")
    servers[0].follow(sql, "stock")
    sql.query(f"ALTER SOURCE shop SET (port = '{servers[0 if CONTROL else 1].port}')")
    sql.query("ALTER SOURCE shop RESUME WITH (snapshot = 'again')"), sql.query("DROP SOURCE shop CASCADE")

    def slots():
        return [server.query("SELECT slot_name FROM pg_replication_slots") for server in servers]

    if not until(lambda: slots() == [[], []], 20):
        raise Short(f"the servers have the slots {slots()}")
    return "no slot is left"


bar(check)

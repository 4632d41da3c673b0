#!/usr/bin/env python3
"""One row of 15 MB is within the manual's 16 MiB. On a node of 1 GiB it stops its source, with an error that names no table and no way on.

Steps: insert the row into a followed table. If the source stops, try RESUME and a new snapshot.
Right: the row shows, or the stop names the table. CONTROL=1 inserts 9 MB. It needs PostgreSQL.
"""
from operatorlib import CONTROL, Postgres, answer, small, state
from rig import Short, bar


def check(rig):
    server, sql = Postgres(rig), small(rig).session()
    server.query("CREATE TABLE papers (id int PRIMARY KEY, body text); CREATE PUBLICATION p FOR TABLE papers")
    server.follow(sql, "papers")
    server.query(f"INSERT INTO papers VALUES (1, repeat('a', {9 if CONTROL else 15} * 1000000))")
    if (stop := server.catch_up(sql)) and "papers" not in str(stop):
        sql.query("ALTER SOURCE shop RESUME"), server.catch_up(sql)
        resumed, error = state(sql), sql.refusal("ALTER SOURCE shop RESUME WITH (snapshot = 'again')")
        raise Short(f"{stop}; after RESUME: {resumed}; a new snapshot gives {error}")
    return stop or answer(sql, "SELECT length(body) FROM papers")


bar(check)

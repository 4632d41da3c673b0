#!/usr/bin/env python3
"""A followed column of a type like regclass keeps an object's old name. In a key, that leaves a row which PostgreSQL does not have.

Steps: a table's key is a regclass. The table that it names is renamed, and then the row is updated.
Right: there is one row, or the source refuses the table or stops. CONTROL=1 renames nothing. It needs PostgreSQL.
"""
from operatorlib import CONTROL, Postgres, answer, refused, small
from rig import Short, bar


def check(rig):
    server, sql = Postgres(rig), small(rig).session()
    server.query("CREATE TABLE a (); CREATE TABLE sizes (name regclass PRIMARY KEY, n int); INSERT INTO sizes VALUES ('a', 1); CREATE PUBLICATION p FOR TABLE sizes")
    server.follow(sql)
    if error := refused(sql, "CREATE TABLE sizes FROM SOURCE shop (REFERENCE sizes)"):
        return f"it is refused: {error}"
    server.query(("" if CONTROL else "ALTER TABLE a RENAME TO b; ") + "UPDATE sizes SET n = 2")
    if error := server.catch_up(sql):
        return f"the source does not go on: {error}"
    if len(rows := answer(sql, "TABLE sizes")) != 1:
        raise Short(f"PostgreSQL has one row, and the table {rows}")
    return f"the table has {rows}"


bar(check)

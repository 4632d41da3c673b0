#!/usr/bin/env python3
"""A followed column of a type like regclass keeps an object's old name.

Steps: a table has a regclass outside its key. The table that it names is renamed.
Right: the row has the new name, or the source refuses the table or stops. CONTROL=1 renames nothing. It needs PostgreSQL.
"""
from operatorlib import CONTROL, Postgres, answer, refused, small
from rig import Short, bar


def check(rig):
    server, sql = Postgres(rig), small(rig).session()
    server.query("CREATE TABLE a (); CREATE TABLE sizes (id int PRIMARY KEY, name regclass); INSERT INTO sizes VALUES (1, 'a'); CREATE PUBLICATION p FOR TABLE sizes")
    server.follow(sql)
    if error := refused(sql, "CREATE TABLE sizes FROM SOURCE shop (REFERENCE sizes)"):
        return f"it is refused: {error}"
    server.query("SELECT" if CONTROL else "ALTER TABLE a RENAME TO b")
    if error := server.catch_up(sql):
        return f"the source does not go on: {error}"
    if (rows := answer(sql, "SELECT name FROM sizes")) != ["public.a" if CONTROL else "public.b"]:
        raise Short(f"the table still has {rows}")
    return f"the table has {rows}"


bar(check)

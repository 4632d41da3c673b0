#!/usr/bin/env python3
"""Sums that release 0.3.0 spoiled are served unmarked, if the long groups beside them have gone since and another group fails.

Steps: in 0.3.0, one transaction has rows come and go beside 6,600 groups with keys of 4 kB. Delete those groups, have another overflow, and upgrade.
Right: the view equals its query, or gives 55000. It needs two CPUs.
"""
from rig import Short, SqlError, bar

GROUPS, TRIES = 6000, 3
KEY = "o.name || " + " || ".join(["o.note"] * 16) + " || s.tag"


def query(n, where=""):
    return f"SELECT {KEY} AS label, sum(s.units * o.price) AS total FROM sales{n} s JOIN offers{n} o ON s.item = o.item {where} GROUP BY 1"


def wrong_rows(sql, n):
    return sorted(set(sql.read(f"SELECT * FROM totals{n} WHERE length(label) < 20 AND label LIKE 'a%'")) - set(sql.read(query(n, "WHERE o.id >= 0"))))


def check(rig):
    cluster = rig.cluster().switch_to(rig.release("0.3.0"))
    sql = cluster.up("--nodes", 1, "--shards", 2, memory="3g").session()
    for n in range(TRIES):
        sql.query(f"CREATE TABLE sales{n} (id int PRIMARY KEY, item int, units int, tag text)")
        sql.query(f"CREATE TABLE offers{n} (id int PRIMARY KEY, item int, name text, price int, note text)")
        sql.query(f"INSERT INTO offers{n} SELECT i, i, 'a' || i % {GROUPS}, 1, '' FROM generate_series(0, {2 * GROUPS - 1}) i")
        sql.query(f"INSERT INTO sales{n} SELECT i, i, 1, '' FROM generate_series(0, {GROUPS - 1}) i")
        sql.query(f"INSERT INTO sales{n} SELECT -i, -1, 1, i::text FROM generate_series(1, 6600) i")
        sql.query(f"CREATE MATERIALIZED VIEW totals{n} AS {query(n)}")
    cluster.down()  # A node that has just started sends an aggregate's rows in both of its ways.
    sql = cluster.up(memory="3g").session()
    for n in range(TRIES):
        sql.read(f"SELECT count(*) FROM totals{n}")
        sql.query(f"""BEGIN; INSERT INTO sales{n} SELECT i, i, 100, '' FROM generate_series({GROUPS}, {2 * GROUPS - 1}) i;
            DELETE FROM offers{n} WHERE id >= {GROUPS}; INSERT INTO offers{n} VALUES (-1, -1, 'x', 1, repeat('x', 250)); COMMIT""")
        if wrong_rows(sql, n):
            break
    else:
        raise OSError("the release spoiled no sum")
    sql.read(f"DELETE FROM offers{n} WHERE id = -1")
    sql.read(f"SELECT count(*) FROM totals{n}")
    sql.query(f"INSERT INTO offers{n} VALUES (-2, -2, 'x', 99999, ''); INSERT INTO sales{n} VALUES (99999, -2, 99999, '')")
    sql = cluster.switch_to().up(memory="3g").session()
    try:
        if wrong := wrong_rows(sql, n):
            raise Short(f"{len(wrong)} of {GROUPS} sums are not 1")
    except SqlError as error:
        if error.code != "55000":
            raise
    return "no wrong sum is served"


bar(check)

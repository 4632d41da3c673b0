#!/usr/bin/env python3
"""A column goes from text to char(n) in PostgreSQL. The advised snapshot keeps text, with the padding, so lookups and joins lose their rows.

Steps: alter the key's type, and take the new snapshot.
Right: the snapshot is refused, or the lookup and the view agree with PostgreSQL. CONTROL=1 alters it to varchar(n). It needs PostgreSQL.
"""
from operatorlib import CONTROL, Postgres, answer, refused, small
from rig import Short, bar

LOOKUP, REVENUE = "SELECT price FROM items WHERE sku = 'AB1'", "SELECT sum(price) FROM orders JOIN items USING (sku)"


def check(rig):
    server, sql = Postgres(rig), small(rig).session()
    server.query("""CREATE TABLE items (sku text PRIMARY KEY, price int); CREATE TABLE orders (id int PRIMARY KEY, sku text);
        INSERT INTO items VALUES ('AB1', 5), ('ABCDE', 7); INSERT INTO orders VALUES (1, 'AB1'), (2, 'ABCDE'); CREATE PUBLICATION p FOR TABLE items, orders""")
    server.follow(sql, "items", "orders")
    sql.query(f"CREATE MATERIALIZED VIEW revenue AS {REVENUE}")
    server.query(f"ALTER TABLE items ALTER sku TYPE {'varchar' if CONTROL else 'char'}(5)")
    server.catch_up(sql)
    if error := refused(sql, "ALTER SOURCE shop RESUME WITH (snapshot = 'again')"):
        return f"it is refused: {error}"
    ours, theirs = [answer(sql, LOOKUP), answer(sql, "TABLE revenue")], [server.query(LOOKUP), server.query(REVENUE)]
    if ours != theirs:
        raise Short(f"the lookup and the revenue are {ours}, and PostgreSQL's {theirs}")
    return f"both have {ours}"


bar(check)

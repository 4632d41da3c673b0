#!/usr/bin/env python3
"""A subquery that is tied to its outer row by two equalities loses the second as a join key if its own side has a cast or arithmetic.

`NOT EXISTS (… p.shop = o.shop AND p.reference::integer = o.number)` then pairs all rows of a shop. There are two shops.
A view over it gets 30,000 orders and 30,000 payments. Then the same is asked as a query, of 100,000 each.
Right: the view can be read at once, and the query ends within 10 s. PostgreSQL 15 needs 0.1 s for it, as does a JOIN on the same condition here.
CONTROL=1 leaves out the condition on the shop, which the number implies, and keeps the cast.
"""
from rig import bar, parts
from querylib import CONTROL, expect_query, expect_view, start

UNPAID = f"SELECT id FROM orders o WHERE NOT EXISTS (SELECT 1 FROM payments p WHERE {'' if CONTROL else 'p.shop = o.shop AND'} p.reference::integer = o.number)"


def load(sql, first, last):
    sql.query(f"""INSERT INTO orders SELECT g, g % 2, g FROM generate_series({first}, {last}) g;
                  INSERT INTO payments SELECT g, 3 * g % 2, (3 * g)::text FROM generate_series({first}, {last}) g""")


def check(rig):
    _, sql = start(rig, "CREATE TABLE orders (id integer PRIMARY KEY, shop integer, number integer)",
                   "CREATE TABLE payments (id integer PRIMARY KEY, shop integer, reference text)", "CREATE MATERIALIZED VIEW unpaid AS " + UNPAID)

    def view():
        load(sql, 1, 30_000)
        return expect_view(sql, "SELECT count(*) FROM unpaid", ["20000"], 10)

    def query():
        sql.query("DROP MATERIALIZED VIEW unpaid")
        load(sql, 30_001, 100_000)
        return expect_query(sql, f"SELECT count(*) FROM ({UNPAID}) AS unpaid", ["66667"])

    return parts({"the view": view, "the query": query})


bar(check)

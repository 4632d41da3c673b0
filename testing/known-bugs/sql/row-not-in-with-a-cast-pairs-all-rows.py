#!/usr/bin/env python3
"""`(a, b) NOT IN (subquery)` compares every row with every other once a field has a cast or arithmetic, although no value is NULL.

A view lists the orders that no payment names. The payments have the order's number as text, which the subquery casts.
10,000 orders and 10,000 payments are loaded. Then the same is asked as a query, of 50,000 each.
Right: the view can be read at once, and the query ends within 10 s. PostgreSQL 15 needs under 0.1 s for it.
CONTROL=1 reads the number from an integer column.
"""
from rig import bar, parts
from querylib import CONTROL, expect_query, expect_view, start

UNPAID = f"SELECT id FROM orders WHERE (shop, number) NOT IN (SELECT shop, {'number' if CONTROL else 'reference::integer'} FROM payments)"


def load(sql, first, last):
    sql.query(f"""INSERT INTO orders SELECT g, g % 1000, g FROM generate_series({first}, {last}) g;
                  INSERT INTO payments SELECT g, 2 * g % 1000, 2 * g, (2 * g)::text FROM generate_series({first}, {last}) g""")


def check(rig):
    _, sql = start(rig, "CREATE TABLE orders (id integer PRIMARY KEY, shop integer NOT NULL, number integer NOT NULL)",
                   "CREATE TABLE payments (id integer PRIMARY KEY, shop integer NOT NULL, number integer NOT NULL, reference text NOT NULL)",
                   "CREATE MATERIALIZED VIEW unpaid AS " + UNPAID)

    def view():
        load(sql, 1, 10_000)
        return expect_view(sql, "SELECT count(*) FROM unpaid", ["5000"], 30)

    def query():
        sql.query("DROP MATERIALIZED VIEW unpaid")
        load(sql, 10_001, 50_000)
        return expect_query(sql, f"SELECT count(*) FROM ({UNPAID}) AS unpaid", ["25000"])

    return parts({"the view": view, "the query": query})


bar(check)

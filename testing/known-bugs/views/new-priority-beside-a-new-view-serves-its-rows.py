#!/usr/bin/env python3
"""A transaction gives a view its own query again with another priority, and creates a second view. Afterwards the first serves the second's rows.

Steps: send BEGIN; CREATE OR REPLACE MATERIALIZED VIEW stock WITH (priority = 'critical') AS its query; CREATE MATERIALIZED VIEW sold …; COMMIT.
While `sold` is built, another session creates an unrelated table. Without that, the commit gives 40001 at each try.
Right: it commits, and each view equals its query. CONTROL=1 leaves the priority out.
"""
import os, threading
from rig import Short, bar, until

STOCK = "SELECT item, sum(amount) AS n FROM deliveries GROUP BY item"
SOLD = "SELECT id % 2 AS item, count(DISTINCT id) AS n FROM sales GROUP BY 1"


def check(rig):
    cluster = rig.cluster().up()
    session, other, refusals = cluster.session(), cluster.session(1), []
    session.query("CREATE TABLE deliveries (item int PRIMARY KEY, amount int); INSERT INTO deliveries VALUES (0, 5), (1, 7)")
    session.query("CREATE TABLE sales (id int PRIMARY KEY)")
    session.query("INSERT INTO sales SELECT generate_series(1, 400000)")
    session.query(f"CREATE MATERIALIZED VIEW stock AS {STOCK}")
    option = "" if os.environ.get("CONTROL") else "WITH (priority = 'critical')"
    change = f"BEGIN; CREATE OR REPLACE MATERIALIZED VIEW stock {option} AS {STOCK}; CREATE MATERIALIZED VIEW sold AS {SOLD}; COMMIT"
    commit = threading.Thread(target=lambda: refusals.append(session.refusal(change)))
    commit.start()
    until(lambda: other.read("SELECT name FROM tidemark.builds"), 10, 0.005)
    other.query("CREATE TABLE unrelated (id int)")
    commit.join()
    if refusals[0]:
        raise Short(f"the commit gives {refusals[0]}")
    answers = {name: (sorted(other.read(f"SELECT * FROM {name}")), sorted(other.read(query))) for name, query in (("stock", STOCK), ("sold", SOLD))}
    if wrong := [f"{name} has {rows} for {right}" for name, (rows, right) in answers.items() if rows != right]:
        raise Short("after the commit, " + ", and ".join(wrong))
    return "each view equals its query"


bar(check)

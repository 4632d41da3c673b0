#!/usr/bin/env python3
"""A transaction gives a view its own query again with another priority, and inserts a row. It commits, and the view has become an empty plain view.

Steps: `revenue` counts 100 events, which Kafka then removes. Send BEGIN; CREATE OR REPLACE MATERIALIZED VIEW revenue WITH (priority = 'critical')
AS its query; INSERT INTO migrations …; COMMIT, as a tool for migrations does. Read it on each gateway, and again after a restart.
Right: the view keeps its totals. CONTROL=1 leaves the priority out.
"""
import os
from rig import Short, SqlError, bar, batch, until

QUERY = "SELECT seller, sum(amount) AS total FROM orders GROUP BY seller"
RIGHT = ["1 | 1000"]


def answer(session):
    try:
        return session.read("SELECT * FROM revenue")
    except SqlError as error:
        return str(error)


def check(rig):
    rig.start_broker()
    cluster, kafka = rig.cluster().up(), rig.producer()
    session = cluster.session()
    kafka.create("orders")
    kafka.append("orders", batch([(None, b'{"seller":1,"amount":10}')] * 100))
    session.query(rig.source("orders", "seller int, amount int"))
    session.query("CREATE TABLE migrations (version int PRIMARY KEY)")
    session.query(f"CREATE MATERIALIZED VIEW revenue AS {QUERY}")
    if not until(lambda: answer(session) == RIGHT, 30):
        raise OSError("the view has not counted the events")
    kafka.delete_before("orders", 100)
    option = "" if os.environ.get("CONTROL") else "WITH (priority = 'critical')"
    for statement in "BEGIN", f"CREATE OR REPLACE MATERIALIZED VIEW revenue {option} AS {QUERY}", "INSERT INTO migrations VALUES (2)", "COMMIT":
        session.query(statement)
    answers = [answer(cluster.session(node)) for node in range(3)]
    cluster.down()
    session = cluster.up().session()
    answers.append(answer(session))
    if answers != [RIGHT] * 4:
        kind = session.read("SELECT kind FROM tidemark.relations WHERE name = 'revenue'")
        raise Short(f"after the commit, revenue is of the kind {kind}, and gives {answers[0]} for {RIGHT}; after a restart it gives {answers[3]}")
    return "the view keeps its totals"


bar(check)

#!/usr/bin/env python3
"""A replacement has been refused, and "changes nothing". A transaction that its client sends next still finds it under way, and gets 55006.

Steps: a view counts events, which Kafka then removes. Ten times, replace it by a query that needs them, which gives 55000. Then at once send
BEGIN; ALTER MATERIALIZED VIEW … RENAME TO …; ROLLBACK.
Right: each transaction is taken, since nothing is being replaced. CONTROL=1 waits a second in between.
"""
import os, time
from rig import Short, bar, batch


def check(rig):
    rig.start_broker()
    session, kafka, refusals = rig.cluster().up().session(), rig.producer(), []
    kafka.create("orders")
    kafka.append("orders", batch([(None, b'{"seller":1,"amount":10}')] * 100))
    session.query(rig.source("orders", "seller int, amount int"))
    session.query("CREATE MATERIALIZED VIEW revenue AS SELECT seller, sum(amount) AS total FROM orders GROUP BY seller")
    kafka.delete_before("orders", 100)
    for _ in range(10):
        time.sleep(0.5)
        error = session.refusal("CREATE OR REPLACE MATERIALIZED VIEW revenue AS SELECT seller, max(amount) AS most FROM orders GROUP BY seller")
        if not error or error.code != "55000":
            raise OSError(f"the replacement gives {error}")
        time.sleep(bool(os.environ.get("CONTROL")))
        refusals += filter(None, [session.refusal("BEGIN; ALTER MATERIALIZED VIEW revenue RENAME TO old_revenue")])
        session.query("ROLLBACK")
    if refusals:
        raise Short(f"{len(refusals)} of 10 transactions get {refusals[0]}")
    return "all transactions are taken"


bar(check)

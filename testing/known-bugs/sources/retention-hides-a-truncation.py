#!/usr/bin/env python3
"""While the cluster is down, a source's log loses its tail and grows back. Retention then removes all before exactly the source's offset.

Right: the source stops, since it has never read the second event.
Wrong: it goes on without that event.
"""
from rig import Short, bar, until


def check(rig):
    rig.start_broker()
    cluster = rig.cluster().up("--nodes", 1)
    sql, kafka = cluster.session(), rig.producer()
    kafka.create("orders")
    kafka.send("orders", None, b'{"amount":1}')
    sql.query(rig.source("orders", "amount integer"))
    sql.query("CREATE MATERIALIZED VIEW total AS SELECT sum(amount) FROM orders")
    cluster.down()

    rig.broker.kill()
    rig.broker.wait()
    next(rig.folder.glob("**/orders-0/*.log")).write_bytes(b"")
    rig.broker = rig.spawn("kafka-again", rig.broker.args, cwd=rig.folder)
    kafka = rig.producer()
    kafka.send("orders", None, b'{"amount":10}')
    kafka.send("orders", None, b'{"amount":100}')
    kafka.delete_before("orders", 1)

    sql = cluster.up().session()
    if not until(lambda: sql.read("SELECT state FROM tidemark.sources") == ["stopped"], 10):
        raise Short(f"the view has {sql.read('TABLE total')} of 111, and the source runs")
    return sql.complaint("orders")


bar(check)

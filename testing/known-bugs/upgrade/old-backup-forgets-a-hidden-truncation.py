#!/usr/bin/env python3
"""A source of release 0.2.0 stops, since its log has lost records. The log grows back and is trimmed.
A backup is then taken, and restored with this release.

Right: the restored source is stopped too, since it has never read the new events before its offset.
"""
from rig import HOST, Short, bar, until


def check(rig):
    rig.start_broker()
    small = "--nodes", 1, "--shards", 8
    cluster = rig.cluster().switch_to(rig.release("0.2.0")).up(*small)
    sql, kafka = cluster.session(), rig.producer()
    kafka.create("orders")
    kafka.send("orders", None, b'{"amount":1}')
    sql.query(rig.source("orders", "amount integer"))
    sql.query("CREATE MATERIALIZED VIEW total AS SELECT sum(amount) FROM orders")
    sql.read("SELECT wait_for_offset('orders', 0, 0)")

    rig.broker.kill()
    rig.broker.wait()
    next(rig.folder.glob("**/orders-0/*.log")).write_bytes(b"")
    rig.broker = rig.spawn("kafka-again", rig.broker.args, cwd=rig.folder)
    kafka = rig.producer()
    if not until(lambda: sql.read("SELECT state FROM tidemark.sources") == ["stopped"], 60):
        raise OSError("the source does not stop")
    kafka.send("orders", None, b'{"amount":10}')
    kafka.send("orders", None, b'{"amount":100}')
    kafka.delete_before("orders", 1)
    if (made := cluster.tidemark("backup", "--gateway", f"{HOST}:{cluster.port}", "--dir", rig.folder / "backup")).returncode:
        raise OSError("no backup: " + made.stderr)
    cluster.down()

    sql = rig.cluster().up(*small, "--restore", rig.folder / "backup").session()
    if not until(lambda: sql.read("SELECT state FROM tidemark.sources") == ["stopped"], 15):
        raise Short(f"the view has {sql.read('TABLE total')} of 111, and the source runs")
    return sql.complaint("orders")


bar(check)

#!/usr/bin/env python3
"""A topic with transactions is compacted only while the cluster is down, and loses an unread event.

Right: the view counts all four events, or the source stops.
Wrong: the gap passes for one of Redpanda's fences, and the view counts three.
"""
import struct

from rig import Short, bar, batch, crc32c, string, until

NAME, TOPIC = string("writer"), string("orders")
EVENT = b'{"amount":1}'


def send_in_transaction(kafka, value):
    def insist(api, version, body, code_at):
        if done := until(lambda: (answer := kafka.call(api, version, NAME + body)).startswith(b"\0\0", code_at) and answer, 30):
            return done
        raise OSError(f"the broker refuses request {api}")

    insist(10, 1, b"\1", 4)
    producer, plain = insist(22, 0, struct.pack(">i", 60000), 4)[6:16], batch([(b"seller", value)])
    insist(24, 0, producer + struct.pack(">i", 1) + TOPIC + struct.pack(">ii", 1, 0), 16 + len(TOPIC))
    checked = struct.pack(">h", 16) + plain[23:43] + producer + struct.pack(">i", 0) + plain[57:]
    packed = plain[:17] + struct.pack(">I", crc32c(checked)) + checked
    insist(0, 3, struct.pack(">hii", -1, 30000, 1) + TOPIC + struct.pack(">iii", 1, 0, len(packed)) + packed, 12 + len(TOPIC))
    insist(26, 0, producer + b"\1", 4)


def set_policy(kafka, policy):
    change = struct.pack(">i", 1) + string("cleanup.policy") + b"\0" + string(policy)
    if struct.unpack_from(">h", kafka.call(44, 0, struct.pack(">ib", 1, 2) + TOPIC + change + b"\0"), 8)[0]:
        raise OSError("the broker refuses the setting")


def check(rig):
    rig.start_broker()
    cluster = rig.cluster().up("--nodes", 1)
    sql, kafka = cluster.session(), rig.producer()
    kafka.create("orders", configs={"segment.ms": 500, "min.cleanable.dirty.ratio": 0.01})
    sql.query(rig.source("orders", "amount integer"))
    sql.query("CREATE MATERIALIZED VIEW total AS SELECT sum(amount) FROM orders")
    for key in b"a", b"b":
        sql.read(f"SELECT wait_for_offset('orders', 0, {kafka.send('orders', key, EVENT)})")

    cluster.down()
    send_in_transaction(kafka, EVENT)
    send_in_transaction(kafka, EVENT)
    set_policy(kafka, "compact")
    keys = (b"%d" % number for number in range(1000))
    if not until(lambda: kafka.send("orders", next(keys), b"{}") and not kafka.holds("orders", 2), 60, pause=0.7):
        raise OSError("the broker did not compact the topic")
    set_policy(kafka, "delete")

    sql = cluster.up().session()
    if not until(lambda: sql.read("TABLE total") == ["4"] or sql.read("SELECT state FROM tidemark.sources") == ["stopped"], 20):
        raise Short(f"the view counts {sql.read('TABLE total')} of 4 events, and the source runs")
    return sql.complaint("orders") or "it counts all"


bar(check)

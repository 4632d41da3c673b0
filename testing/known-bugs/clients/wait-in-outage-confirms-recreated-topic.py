#!/usr/bin/env python3
"""wait_for_offset confirms an offset of a topic that was created again while the cluster could not reach Kafka, and still cannot.

Steps: a source has read 20 events. While the node is paused, the topic is deleted and created again, and gets an event at offset 0.
The broker is paused, the node goes on, and a program waits for that offset.
Right: the wait fails or goes on. CONTROL=1 leaves the broker running.
"""
import os
import signal
import struct
import time

from rig import Short, bar, batch, string


def check(rig):
    rig.start_broker()
    cluster = rig.cluster().up("--nodes", 1)
    sql, kafka, node = cluster.session(), rig.producer(), cluster.nodes[0]["pid"]
    rig.cleanups.append(lambda: os.kill(node, signal.SIGCONT))
    kafka.create("moves")
    kafka.append("moves", batch([(None, b'{"delta": 1}')] * 20))
    sql.query(rig.source("moves", "delta int"))
    sql.query("CREATE MATERIALIZED VIEW stock AS SELECT sum(delta) FROM moves")

    os.kill(node, signal.SIGSTOP)
    time.sleep(3)
    kafka.call(20, 1, struct.pack(">i", 1) + string("moves") + struct.pack(">i", 30000))  # DeleteTopics
    time.sleep(2)
    kafka.create("moves")
    offset = kafka.send("moves", None, b'{"delta": -20}')
    if not os.environ.get("CONTROL"):
        rig.broker.send_signal(signal.SIGSTOP)
    os.kill(node, signal.SIGCONT)

    sql.read("TABLE stock")
    if refusal := sql.refusal(f"SET LOCAL statement_timeout = '10s'; SELECT wait_for_offset('moves', 0, {offset})"):
        return refusal
    raise Short(f"the wait returned, and the stock is {sql.read('TABLE stock')} for 0")


bar(check)

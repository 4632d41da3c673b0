#!/usr/bin/env python3
"""The plans of subscriptions that have ended stay cached without being counted, and kill a node.

Steps: 100 times in turn, a reader subscribes to a look-up whose text has a constant of 2 MB, and disconnects.
Right: the statement is answered, or refused with 54000 or 53000, and no node dies (docs/overload.md, Memory).
"""
import time
from guarded import start, survives
from rig import Session, bar


def check(rig):
    cluster, _ = start(
        rig, "CREATE USER reader", "CREATE TABLE t (id int PRIMARY KEY, v text)",
        "INSERT INTO t SELECT g, 'v' || g FROM generate_series(1, 20000) g", "GRANT SELECT ON t TO reader", nodes=1, memory="1g")
    _reader = Session(cluster.port, {"user": "reader"}, timeout=90)

    def action():
        for i in range(100):
            subscriber = Session(cluster.port, {"user": "reader"})
            subscriber.tell(b"Q", f"SUBSCRIBE (SELECT id FROM t WHERE id = 1 AND v <> '{i}{'x' * 2000000}')\0".encode())
            subscriber.sock.recv(1000)
            time.sleep(0.3)
            subscriber.sock.close()

    return survives(cluster, "100 subscriptions in turn", action)


bar(check)

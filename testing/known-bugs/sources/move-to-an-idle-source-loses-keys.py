#!/usr/bin/env python3
"""A move to an upsert source that was created early, and has read nothing yet, loses the keys that retention has removed, with no error.

Steps: a topic has cleanup.policy = delete and two upsert sources. A view reads 100 keys from the first, and nothing reads the second. Retention removes
the first 90 records, and the operator corrects the policy to compact. The view is moved to the second source.
Right: the view keeps 100 rows, or the replacement fails with 55000. CONTROL=1 creates the second source just before the move.
"""
import os
import struct
import time

from rig import Short, bar, batch, string


def check(rig):
    rig.start_broker()
    cluster, control = rig.cluster(), os.environ.get("CONTROL")
    sql, kafka = cluster.up("--nodes", 1).session(), rig.producer()

    def source(name):
        sql.query(rig.source(name, "id integer PRIMARY KEY, on_hand integer", envelope="upsert", topic="stock"))

    kafka.create("stock")
    for keys in range(90), range(90, 100):
        kafka.append("stock", batch([(b"%d" % key, b'{"on_hand":1}') for key in keys]))
    source("stock")
    if not control:
        source("stock2")
    sql.query("CREATE MATERIALIZED VIEW total AS SELECT sum(on_hand) FROM stock")
    time.sleep(2)
    kafka.delete_before("stock", 90)
    setting = struct.pack(">i", 1) + string("cleanup.policy") + b"\0" + string("compact")
    if struct.unpack_from(">h", kafka.call(44, 0, struct.pack(">ib", 1, 2) + string("stock") + setting + b"\0"), 8)[0]:
        raise OSError("the broker does not change the policy")
    time.sleep(int(os.environ.get("WAIT", 15)))  # Until the sources have seen the new policy.
    if control:
        source("stock2")
    before = sql.read("SELECT * FROM total")
    error = sql.refusal("CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT sum(on_hand) FROM stock2")
    after = sql.read("SELECT * FROM total")
    if after != before or (error and error.code != "55000"):
        raise Short(f"the total was {before}, and after the replacement ({error or 'no error'}) it is {after}")
    return error or after


bar(check)

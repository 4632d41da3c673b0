#!/usr/bin/env python3
"""A sink to a topic with three replicas stops for good when one of three brokers is lost.

Somebody has once tried a sink on a topic with one replica, so the progress topic, which all later sinks share, was made with one too.
Its broker dies, and is replaced by one with an empty disk. The sink's own topic loses nothing.
Right: the sink sends all rows, or its CREATE is refused. CONTROL=1 gives the first topic three replicas.
"""
import os, shutil, struct
from brokerlib import Brokers
from rig import Producer, Short, bar, string, until
from sinklib import drained, sink, status


def created(port, topic, replicas):
    try:
        name = string(topic)
        answer = Producer(port).call(19, 2, struct.pack(">i", 1) + name + struct.pack(">ihiii?", 1, replicas, 0, 0, 30000, False))
        return struct.unpack_from(">h", answer, 8 + len(name))[0] in (0, 36)
    except OSError:
        return False


def check(rig):
    brokers, sql = Brokers(rig), rig.cluster().up("--nodes", 1, "--shards", 2, "--no-warm-up").session()
    if not until(lambda: created(brokers.base + 1, "revenue", 3) and created(brokers.base + 1, "trial", 3 if os.environ.get("CONTROL") else 1), 90):
        raise OSError("the brokers did not start")
    sql.query("CREATE TABLE sales (id int PRIMARY KEY); INSERT INTO sales VALUES (1)")
    sql.query(sink(rig, "trial", "sales", key="id"))
    if not drained(sql, "trial", 60):
        raise OSError("the first sink sends nothing")
    sql.query("DROP SINK trial")
    if refusal := sql.refusal(sink(rig, "revenue", "sales", key="id")):
        return f"refused: {refusal}"
    if not drained(sql, "revenue", 60):
        raise OSError("the second sink sends nothing")
    holders = [n for n in (1, 2, 3) if (rig.folder / f"k{n}/_tidemark_sink_progress-0").exists()]
    print("the progress topic lies on", holders, "and the sink is", status(sql, "revenue"), flush=True)
    lost = brokers.running[holders[0]]
    lost.kill(), lost.wait()
    sql.query("INSERT INTO sales SELECT generate_series(2, 100)")
    print("without the broker:", drained(sql, "revenue", 40), status(sql, "revenue"), flush=True)
    shutil.rmtree(rig.folder / f"k{holders[0]}")
    brokers.format(holders[0]).wait(), brokers.start(holders[0])
    until(lambda: drained(sql, "revenue", 1) or status(sql, "revenue").startswith("stopped"), 90)
    if not drained(sql, "revenue", 1):
        print("RESUME:", sql.refusal("ALTER SINK revenue RESUME"), flush=True)
        if not drained(sql, "revenue", 15):
            raise Short(f"with three brokers again, the sink is {status(sql, 'revenue')}")
    return "the sink has sent all rows"


bar(check)

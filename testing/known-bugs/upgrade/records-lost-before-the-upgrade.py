"""A sink does not notice that the brokers lost some records of its last epoch between the end of release 0.4.0 and the start of this one.

Right: the sink is `stopped`, or its topic has all rows. CONTROL=1 kills the broker but cuts nothing.
"""
import os, time
from rig import Short, bar, until
from sinklib import drained, records, sink, status


def check(rig):
    rig.start_broker()
    cluster = rig.cluster()
    s, kafka = cluster.switch_to(rig.release("0.4.0")).up("--nodes", 1, "--shards", 4, "--no-warm-up").session(), rig.producer()
    kafka.create("out", 2)
    s.query("CREATE TABLE t (id int PRIMARY KEY)")
    s.query(sink(rig, "out", "t", key="id", parallelism=1))
    s.query("INSERT INTO t SELECT generate_series(1, 19)")
    drained(s, "out", 90)
    time.sleep(3)
    cluster.switch_to()
    rig.broker.kill()
    rig.broker.wait()
    if not os.environ.get("CONTROL"):
        os.truncate(next((rig.folder / "kafka" / "out-0").glob("*.log")), 0)
    rig.broker = rig.spawn("kafka", rig.broker.args, cwd=rig.folder)
    s, kafka = cluster.up().session(), rig.producer()
    s.read("INSERT INTO t VALUES (20)")
    drained(s, "out", 90)
    count = lambda: sum(len(records(kafka, "out", partition)) for partition in (0, 1))
    if not until(lambda: status(s, "out").startswith("stopped") or count() == 20, 15):
        raise Short(f"the sink shows '{status(s, 'out')}', and its topic has {count()} of 20 rows")
    return status(s, "out")


bar(check)

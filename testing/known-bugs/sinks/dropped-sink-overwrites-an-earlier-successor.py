"""R17 remains if the successor is created before the old sink is dropped: the dropped sink overwrites newer rows.

1. A table has a paused sink with a backlog. Create its successor on the same topic, and resume the old one. Freeze a node.
2. DROP the old sink. After that has returned, update all rows, and wait until the successor has sent them.
3. Let the node go on.
Right: nothing of a dropped sink follows changes made after the DROP, so the topic adds up to the table. CONTROL=1 freezes no node.
"""
import json, os, signal, threading, time
from rig import Short, bar, until
from sinklib import drained, records, sink, status, upserted

ROWS = 20000


def check(rig):
    rig.start_broker()
    cluster, kafka = rig.cluster().up("--shards", 12, "--no-warm-up"), rig.producer()
    kafka.create("out")
    s = cluster.session(timeout=120)
    s.query("CREATE TABLE t (id int PRIMARY KEY, v int)")
    s.query(f"INSERT INTO t SELECT i, 0 FROM generate_series(1, {ROWS}) i")
    create = sink(rig, "out", "t", key="id")
    s.query(create)
    drained(s, "out")
    s.query("ALTER SINK out PAUSE")
    for _ in range(4):
        s.query("UPDATE t SET v = v + 1")
    s.query(sink(rig, "next", "t", key="id", topic="out"))
    drained(s, "next", 120)
    frozen = cluster.nodes[2]["pid"]
    rig.cleanups.append(lambda: os.kill(frozen, signal.SIGCONT))
    size = lambda: sum(f.stat().st_size for f in (rig.folder / "kafka" / "out-0").glob("*.log"))
    before = size()
    s.query("ALTER SINK out RESUME")
    until(lambda: size() > before, 30, 0.002)
    if not os.environ.get("CONTROL"):
        os.kill(frozen, signal.SIGSTOP)
    # A cluster may make these statements wait for the node.
    thaw = threading.Timer(40, os.kill, (frozen, signal.SIGCONT))
    thaw.daemon = True
    thaw.start()
    s.query("DROP SINK out")
    s.query("UPDATE t SET v = 100")
    drained(s, "next", 120)
    os.kill(frozen, signal.SIGCONT)
    thaw.cancel()
    time.sleep(10)
    found = records(kafka, "out")
    stale = [json.loads(value) for value in upserted(found).values() if json.loads(value)["v"] != 100]
    if stale and not status(s, "next").startswith("stopped"):
        raise Short(f"the sink shows '{status(s, 'next')}', and {len(stale)} keys end with an old row, such as {stale[0]}; the table has v = 100 in all")
    return f"{len(found)} records add up to the table"


bar(check)

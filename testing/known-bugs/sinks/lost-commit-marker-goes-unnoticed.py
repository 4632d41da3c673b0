"""A sink stays `running` after the brokers have lost just its last commit marker, and read_committed consumers get nothing more.

Steps: a sink sends rows 1 to 3. Kill the broker, and cut the last batch (78 bytes) off the topic's log, as a power
failure does. Start it. Then insert row 4, which belongs to another slice.
Right (sinks.md): the sink is `stopped`, "which even an idle sink notices within seconds", or the topic has all up to sent_epoch.
CONTROL=1 kills the broker but cuts nothing.
"""
import json, os, time
from rig import Short, bar, until
from sinklib import drained, records, sink, status, upserted


def check(rig):
    rig.start_broker()
    s, kafka = rig.cluster().up("--nodes", 1, "--shards", 8, "--no-warm-up").session(), rig.producer()
    kafka.create("out")
    records(kafka, "out")
    s.query("CREATE TABLE t (id int PRIMARY KEY)")
    s.query(sink(rig, "out", "t", key="id"))
    for row in 1, 2, 3:
        s.query(f"INSERT INTO t VALUES ({row})")
        until(lambda: len(records(kafka, "out")) == row, 90)
    time.sleep(3)
    rig.broker.kill()
    rig.broker.wait()
    log = next((rig.folder / "kafka" / "out-0").glob("*.log"))
    if not os.environ.get("CONTROL"):
        os.truncate(log, log.stat().st_size - 78)
    rig.broker = rig.spawn("kafka", rig.broker.args, cwd=rig.folder)
    kafka = rig.producer()
    s.query("INSERT INTO t VALUES (4)")
    caught_up = drained(s, "out", 90)
    sent = lambda: sorted(json.loads(key)["id"] for key in upserted(records(kafka, "out")))
    if not until(lambda: status(s, "out").startswith("stopped") or sent() == [1, 2, 3, 4], 90):
        raise Short(f"90 s later the sink shows '{status(s, 'out')}' (all sent: {caught_up}), and a consumer gets the keys {sent()} of [1, 2, 3, 4]")
    return f"the sink shows '{status(s, 'out')}', and its topic has the keys {sent()}"


bar(check)

"""A lost commit marker is not mended if its sink is paused or has been created again, and the new sink says `running` while consumers get nothing.

Steps: three sinks send rows 1 to 3. Sink `paused` is paused. Kill the broker, and cut the last batch (a marker, 78 bytes) off each topic's log, as a
power failure does. While it is away, drop sink `again` and create it again. Start the broker, and insert row 4.
Right (sinks.md): the marker is written again. Or else the sink is `stopped`, or `unreachable` since "an open transaction holds up its consumers".
CONTROL=1 neither pauses nor drops. CUT=0 cuts nothing.
"""
import json, os, time
from rig import Short, bar, parts, until
from sinklib import records, sink, status, upserted


def check(rig):
    rig.start_broker()
    s, kafka = rig.cluster().up("--nodes", 1, "--shards", 4, "--no-warm-up").session(), rig.producer()
    names, control = ("plain", "paused", "again"), os.environ.get("CONTROL")
    s.query("CREATE TABLE t (id int PRIMARY KEY)")
    create = lambda name: s.query(sink(rig, name, "t", key="id", parallelism=1))
    for name in names:
        kafka.create(name)
        records(kafka, name)
        create(name)
    for row in 1, 2, 3:
        s.query(f"INSERT INTO t VALUES ({row})")
        if not until(lambda: all(len(records(kafka, name)) == row for name in names), 90):
            raise OSError("the sinks do not start")
    if not control:
        s.query("ALTER SINK paused PAUSE")
    time.sleep(5)
    rig.broker.kill()
    rig.broker.wait()
    for name in names:
        log = next((rig.folder / "kafka" / f"{name}-0").glob("*.log"))
        os.truncate(log, log.stat().st_size - int(os.environ.get("CUT", 78)))
    if not control:
        s.query("DROP SINK again")
        create("again")
    rig.broker = rig.spawn("kafka", rig.broker.args, cwd=rig.folder)
    kafka = rig.producer()
    s.query("INSERT INTO t VALUES (4)")
    epoch, deadline = s.read("SELECT current_epoch()")[0], time.monotonic() + 90

    def holds(name):
        wanted = [1, 2, 3] if name == "paused" and not control else [1, 2, 3, 4]
        got = lambda: sorted(json.loads(key)["id"] for key in upserted(records(kafka, name)))
        whole = until(lambda: got() == wanted, deadline - time.monotonic())
        shown = status(s, name)
        if not whole and shown.endswith("NULL"):
            raise Short(f"90 s after epoch {epoch} it shows '{shown}', and a consumer gets {got()} of {wanted}")
        return f"'{shown}', {got()}"

    return parts({name: lambda name=name: holds(name) for name in names})


bar(check)

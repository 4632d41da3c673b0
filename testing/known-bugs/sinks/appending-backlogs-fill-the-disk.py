"""Appending sinks' backlogs fill the disk before they are deleted. It needs the right to mount a tmpfs.

Steps: one node has 400 MB, and a source with four paused `append` sinks, whose backlogs gain up to 30 MB a second in all. A small table is written meanwhile.
Right: the backlogs are deleted in time, so that no write is refused (P114, P115). CONTROL=1 has no sink.
"""
import base64, json, os, subprocess, time
from rig import Session, Short, SqlError, bar, batch, until
from sinklib import sink


def check(rig):
    disk = rig.folder / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", disk], check=True)
    rig.cleanups.append(lambda: (time.sleep(1), subprocess.run(["umount", disk])))
    rig.start_broker()
    rig.spawn("node", ["bin/tidemark", "node", "--name", "a", "--cluster-id", "full", "--data-dir", disk / "a", "--create-cluster", "--no-warm-up",
        "--memory", "1g", "--shards", 4, "--listen", rig.base + 1, "--sql", rig.base, "--coordinators", f"a=127.0.0.1:{rig.base + 1}"])
    kafka = rig.producer()
    for topic in ("events", "out"):
        kafka.create(topic)

    def connect():
        try:
            s = Session(rig.base)
            s.read("CREATE TABLE t (id int PRIMARY KEY)")
            return s
        except (OSError, SqlError):
            return None

    s = until(connect, 60)
    s.read(rig.source("events", "v text"))
    for n in range(0 if os.environ.get("CONTROL") else 4):
        s.read(sink(rig, f"out{n}", "events", envelope="append", topic="out"))
        s.read(f"ALTER SINK out{n} PAUSE")
    events = batch([(None, json.dumps({"v": base64.b64encode(os.urandom(1500)).decode()}).encode()) for _ in range(400)])
    refused = []
    for step in range(300):
        kafka.append("events", events, 0)
        if error := s.refusal(f"INSERT INTO t VALUES ({step})"):
            refused.append(error)
        time.sleep(0.1)
    if refused:
        raise Short(f"{len(refused)} writes were refused, and the sinks are {s.read('SELECT state FROM tidemark.sinks')}: {refused[0]}")
    return f"no write was refused, and the sinks are {s.read('SELECT state FROM tidemark.sinks')}"


bar(check)

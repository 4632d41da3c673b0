"""Backlogs fill the disk before they are deleted. It needs the right to mount a tmpfs.

Steps: one node has 400 MB, and a table whose sink is paused. Rewrite the table's rows again and again.
  large: each write changes 8 MB.
  several: four sinks are paused, and their backlogs gain 10 MB a second in all.
  burst: small writes fill the disk to 70%, rest for 35 s, and go on at full speed.
Right: the backlog is deleted in time, so that no write is refused (P114, P115). CONTROL=1 has no sink. ONLY=NAME runs one part.
"""
import base64, os, shutil, subprocess, time
from rig import Rig, Session, Short, SqlError, bar, parts, until
from sinklib import sink, status

CONTROL = os.environ.get("CONTROL")


def part(rig, name):
    disk = rig.folder / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", disk], check=True)
    rig.cleanups.append(lambda: (time.sleep(1), subprocess.run(["umount", disk])))
    rig.start_broker()
    rig.spawn("node", ["bin/tidemark", "node", "--name", "a", "--cluster-id", "full", "--data-dir", disk / "a", "--create-cluster", "--no-warm-up",
        "--memory", "1g", "--shards", 4, "--listen", rig.base + 1, "--sql", rig.base, "--coordinators", f"a=127.0.0.1:{rig.base + 1}"])
    rig.producer().create("out")

    def connect():
        try:
            s = Session(rig.base)
            s.read("CREATE TABLE t (id int PRIMARY KEY, v text)")
            return s
        except (OSError, SqlError):
            return None

    s = until(connect, 60)
    sinks = ["out", "second", "third", "fourth"] if name == "several" else ["out"]
    for each in [] if CONTROL else sinks:
        s.read(sink(rig, each, "t", key="id", topic="out"))
        s.read(f"ALTER SINK {each} PAUSE")

    def upsert(first):
        values = ",".join(f"({first + i}, '{base64.b64encode(os.urandom(1500)).decode()}')" for i in range(500))
        return f"INSERT INTO t VALUES {values} ON CONFLICT (id) DO UPDATE SET v = excluded.v"

    megabytes, refused, written, rested = 8 if name == "large" else 1, [], 0, name != "burst"
    for i in range(megabytes):
        s.read(upsert(500 * i))
    while written * len(sinks) < 700 and not (refused and time.time() - refused[0][0] > 60):
        if error := s.refusal("UPDATE t SET v = substr(v, 2) || substr(v, 1, 1)" if name == "large" else upsert(0)):
            refused.append((time.time(), error))
            time.sleep(0.5)
        elif refused and (CONTROL or status(s, "out").startswith("stopped")):
            break
        else:
            written += megabytes
            time.sleep(0.35 if name == "several" else 0)
        if not rested and shutil.disk_usage(disk).free < 120 << 20:
            rested = not time.sleep(35)
    if refused:
        raise Short(f"{len(refused)} writes were refused over {refused[-1][0] - refused[0][0]:.0f} s, {shutil.disk_usage(disk).free >> 20} MB are free, and the sink shows {CONTROL or status(s, 'out')}: {refused[0][1]}")
    return "no write was refused"


def alone(name):
    with Rig() as rig:
        return part(rig, name)


bar(lambda _: parts({name: lambda name=name: alone(name) for name in ("large", "several", "burst") if os.environ.get("ONLY", name) == name}))

#!/usr/bin/env python3
"""A TRUNCATE that cannot be taken back overruns a half-empty disk, although it should wait under 10% free. Needs the right to mount a tmpfs.

Steps: one node on a disk of 300 MiB. A table without a key and with an index gets 63,000 rows of 1 kB, about 45% of the disk. A transaction reads it and stays open. TRUNCATE.
Right: it succeeds, waits or is refused, and the worker never goes out of service. CONTROL=1 leaves the open transaction out.
It is a race, which shows most often with TIDEMARK_JAVA_OPTS=-XX:TieredStopAtLevel=1 and four runs at once on three CPUs.
"""
import contextlib, os, shutil, subprocess, time
from rig import Short, SqlError, bar, until


def check(rig):
    disk = rig.folder / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", disk], check=True)
    rig.cleanups.append(lambda: (time.sleep(1), subprocess.run(["umount", disk])))
    rig.spawn("node", ["bin/tidemark", "node", "--name", "a", "--cluster-id", "full", "--data-dir", disk / "a", "--create-cluster", "--no-warm-up", "--shards=4",
                       "--lanes=1", "--memory", "768m", "--listen", rig.base + 1, "--sql", rig.base, "--coordinators", f"a=127.0.0.1:{rig.base + 1}"])
    cluster = rig.cluster()

    def connect():
        with contextlib.suppress(OSError, SqlError):
            return cluster.session(timeout=50)

    sql = until(connect, 90)
    sql.read("CREATE TABLE t (k int, v int, pad text)"), sql.read("CREATE INDEX ON t (v)")
    for j in range(63):
        sql.read(f"INSERT INTO t SELECT {j} * 1000 + i, i, repeat(md5(i::text), 30) FROM generate_series(1, 1000) i")
    until(lambda: shutil.disk_usage(disk).used < 140 << 20, 15)
    time.sleep(2)
    print("used MiB:", shutil.disk_usage(disk).used >> 20)
    reader = cluster.session()
    if not os.environ.get("CONTROL"):
        reader.query("BEGIN"), reader.query("SELECT count(*) FROM t")
    try:
        outcome = sql.refusal("TRUNCATE t") or "done"
    except OSError:
        outcome = "waits"
    faults = (rig.folder / "node.log").read_text().count("out of service")
    if faults:
        raise Short(f"TRUNCATE: {outcome}; the worker went out of service {faults} times")
    return f"TRUNCATE: {outcome}"


bar(check)

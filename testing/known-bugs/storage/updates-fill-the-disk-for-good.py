#!/usr/bin/env python3
"""UPDATEs of a table that takes over half of the disk fill it with old versions, which never go. Needs the right to mount a tmpfs.

Steps: one node on a disk of 200 MiB gets 115,000 rows of 1 kB. Rewrite them in UPDATEs of 500 rows, twice over. The table never grows.
Right: an UPDATE that gets 53000 succeeds within 30 s, once compaction has caught up. CONTROL=1 has 60,000 rows.
"""
import os, shutil, subprocess, time
from rig import Session, Short, SqlError, bar, until

ROWS = 60_000 if os.environ.get("CONTROL") else 115_000


def check(rig):
    disk = rig.folder / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", disk], check=True)
    rig.cleanups.append(lambda: (time.sleep(1), subprocess.run(["umount", disk])))
    rig.spawn("node", ["bin/tidemark", "node", "--name", "a", "--cluster-id", "full", "--data-dir", disk / "a", "--create-cluster", "--no-warm-up",
                       "--memory", "1g", "--shards", 4, "--listen", rig.base + 1, "--sql", rig.base, "--coordinators", f"a=127.0.0.1:{rig.base + 1}"])

    def connect():
        try:
            session = Session(rig.base)
            session.read("CREATE TABLE t (id int PRIMARY KEY, v int, s text)")
            return session
        except (OSError, SqlError):
            return None

    sql = until(connect, 60)
    for first in range(0, ROWS, 1000):
        sql.read(f"INSERT INTO t SELECT i, 1, repeat(md5(i::text), 31) FROM generate_series({first}, {first + 999}) i")
    for turn, first in enumerate(2 * list(range(0, ROWS, 500))):
        update = f"UPDATE t SET v = v + 1, s = repeat(md5((id + v)::text), 31) WHERE id >= {first} AND id < {first + 500}"
        if not until(lambda update=update: not sql.refusal(update), 30, 1):
            raise Short(f"after {turn} UPDATEs, with {shutil.disk_usage(disk).free >> 20} MiB free: {sql.refusal(update)}")
    return "all UPDATEs succeeded"


bar(check)

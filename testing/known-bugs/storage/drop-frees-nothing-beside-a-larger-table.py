#!/usr/bin/env python3
"""Once another program has filled a disk, DROP TABLE frees nothing if a larger table stays. Needs the right to mount a tmpfs.

Steps: one node on a disk of 2 GiB. Table old gets 30 MB, and table t 150 MB. Another program fills the disk. DROP TABLE old, and wait for 30 s.
Right: its rows leave the disk.
"""
import subprocess, time
from rig import Short, SqlError, bar, until


def check(rig):
    disk = rig.folder / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", disk], check=True)
    rig.cleanups.append(lambda: (time.sleep(1), subprocess.run(["umount", disk])))
    rig.spawn("node", ["bin/tidemark", "node", "--name", "a", "--cluster-id", "full", "--data-dir", disk / "a", "--create-cluster", "--no-warm-up",
                       "--memory", "1g", "--listen", rig.base + 1, "--sql", rig.base, "--coordinators", f"a=127.0.0.1:{rig.base + 1}"])
    cluster = rig.cluster()

    def connect():
        try:
            return cluster.session()
        except (OSError, SqlError):
            return None

    sql = until(connect, 90)
    sql.read("CREATE TABLE old (k int PRIMARY KEY, pad text); CREATE TABLE t (k int PRIMARY KEY, pad text)")
    insert = lambda table, k: sql.refusal(f"INSERT INTO {table} SELECT {k} * 1000 + i, repeat(md5(i::text), 30) FROM generate_series(1, 500) i")
    for k in range(360):
        insert("old" if k < 60 else "t", k)
    time.sleep(10)
    subprocess.run(f"cat /dev/zero > {disk}/filler", shell=True, stderr=subprocess.DEVNULL)
    sql.query("DROP TABLE old")
    time.sleep(30)
    obsolete = int(sql.read("SELECT sum(disk_bytes)::bigint FROM tidemark.storage WHERE purpose = 'obsolete versions'")[0]) >> 20
    if obsolete > 20:
        raise Short(f"{obsolete} MiB of obsolete versions stay on the full disk")
    return f"{obsolete} MiB of obsolete versions stay"


bar(check)

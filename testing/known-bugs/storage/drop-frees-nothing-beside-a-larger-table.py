#!/usr/bin/env python3
"""Once inserts have filled a disk, DROP TABLE frees nothing if another table stays. Needs the right to mount a tmpfs.

Steps: one node on a disk of 200 MiB. Table old gets 50 MB. Table t then grows by short INSERTs until they get 53000, which recommends DROP.
The disk is not full to the last byte, and the reserve is intact. DROP TABLE old, and wait for 90 s.
Right: the space comes back, and t can grow again.
CONTROL=1 drops the table when t has 20 MB, and then expects the same of the disk.
"""
import os, shutil, subprocess, time
from rig import Short, SqlError, bar, until


def check(rig):
    disk = rig.folder / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", disk], check=True)
    rig.cleanups.append(lambda: (time.sleep(1), subprocess.run(["umount", disk])))
    rig.spawn("node", ["bin/tidemark", "node", "--name", "a", "--cluster-id", "full", "--data-dir", disk / "a", "--create-cluster", "--no-warm-up",
                       "--memory", os.environ.get("MEMORY", "1g"), "--listen", rig.base + 1, "--sql", rig.base, "--coordinators", f"a=127.0.0.1:{rig.base + 1}"])
    cluster = rig.cluster()

    def connect():
        try:
            return cluster.session()
        except (OSError, SqlError):
            return None

    sql, free = until(connect, 90), lambda: shutil.disk_usage(disk).free >> 20
    sql.read("CREATE TABLE old (k int PRIMARY KEY, pad text); CREATE TABLE t (k int PRIMARY KEY, pad text)")
    insert = lambda table, k: sql.refusal(f"INSERT INTO {table} SELECT {k} * 1000 + i, repeat(md5(i::text), 30) FROM generate_series(1, 500) i")
    for k in range(100):
        insert("old", k)
    k = 0
    while k < (40 if os.environ.get("CONTROL") else 1000) and until(lambda: not insert("t", k), 15, 1):
        k += 1
    before = free()
    sql.query("DROP TABLE old")
    until(lambda: free() > before + 25, 90, 1)
    after, refusal = free(), insert("t", k)
    result = f"t has {k // 2} MB; {before} MiB were free before the DROP of 50 MB, and {after} MiB after it; the next INSERT: {refusal or 'done'}"
    if refusal:
        raise Short(result + "; " + str(sql.query("SELECT relation, purpose, disk_bytes / 1048576 FROM tidemark.storage WHERE disk_bytes > 1000000")))
    return result


bar(check)

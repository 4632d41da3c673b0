#!/usr/bin/env python3
"""Lowers the keep of a backup whose disk something else keeps full, and restores what tidemark.backups offers. It mounts a tmpfs."""
import subprocess, time

from operatorlib import backed_up, small
from rig import bar


def check(rig):
    disk = rig.folder / "disk"
    disk.mkdir(), subprocess.run(["mount", "-t", "tmpfs", "-o", "size=70m", "tmpfs", disk], check=True)
    rig.cleanups.append(lambda: subprocess.run(["umount", disk]))
    sql, url = small(rig).session(), f"file://{disk}/b"
    show = lambda: print(sql.read("SELECT state, oldest_time, newest_time, error FROM tidemark.backups"), subprocess.getoutput(f"du -sk {disk}/b"))

    def restore(*at):
        try:
            copy = small(rig, "--restore", url, *at)
            print("restored", at, copy.session().read("SELECT count(*), min(n), max(n) FROM t")), copy.down()
        except OSError as error:
            print("not restored", at, str(error)[-500:])

    sql.query("CREATE TABLE t (id int PRIMARY KEY, n int, v text); INSERT INTO t SELECT generate_series(1, 20000)"), sql.query(f"CREATE BACKUP b WITH (url = '{url}')")
    for i in range(14):
        sql.query(f"UPDATE t SET n = {i}, v = md5(id || '-{i}')"), time.sleep(1.5)
    backed_up(sql), show()
    subprocess.run(["dd", "if=/dev/zero", f"of={disk}/other", "bs=4k"], capture_output=True)
    sql.query("INSERT INTO t SELECT i, 99, md5(i::text) || md5((-i)::text) FROM generate_series(100000, 1500000) i"), time.sleep(8), show()
    sql.query("ALTER BACKUP b SET (keep = '1 second')"), time.sleep(20), show()
    restore()
    restore("--at", sql.read("SELECT to_char((oldest_time + interval '4 s') AT TIME ZONE 'UTC', 'YYYY-MM-DD\"T\"HH24:MI:SS\"Z\"') FROM tidemark.backups")[0])
    sql.query("ALTER BACKUP b SET (keep = '1 day')"), subprocess.run(["mount", "-o", "remount,size=300m", disk], check=True)
    for _ in range(4):
        time.sleep(10), show()
    restore()
    return "done"


bar(check)

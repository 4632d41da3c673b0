"""On a disk that stays full, commits use up the reserve, and then DROP does not commit. Needs the right to mount a tmpfs.

Steps: one node on a disk of 128 MiB, with a table of 5 MB. Another program fills the disk. For five minutes a client deletes no rows, which commits
more often than rest does. DROP TABLE.
Right: the table is dropped.
"""
import subprocess, time
from rig import Short, SqlError, bar, until


def check(rig):
    disk = rig.folder / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "tmpfs", disk], check=True)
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
    sql.read("CREATE TABLE t (k int PRIMARY KEY, pad text)")
    for k in range(10):
        sql.read(f"INSERT INTO t SELECT {k} * 1000 + i, repeat(md5(i::text), 30) FROM generate_series(1, 500) i")
    subprocess.run(f"cat /dev/zero > {disk}/filler", shell=True, stderr=subprocess.DEVNULL)
    sql.query("SET statement_timeout = '20s'")
    start = time.monotonic()
    until(lambda: sql.refusal("DELETE FROM t WHERE k = 0"), 300, pause=0)
    seconds = time.monotonic() - start
    if error := sql.refusal("DROP TABLE t"):
        raise Short(f"after {seconds:.0f} s, DROP TABLE gave {error}")
    return f"the table was dropped after {seconds:.0f} s"


bar(check)

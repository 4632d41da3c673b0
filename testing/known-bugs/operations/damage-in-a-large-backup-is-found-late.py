"""A backup goes on showing points that need a damaged object, until that object's turn comes to be read back.

The damage leaves the object's time as it was, as a failing disk does.
Right: within two passes it says so. CONTROL=1 removes the object instead, which a listing shows at once.
"""
import os
from rig import Short, bar, until


def check(rig):
    store = rig.folder / "store"
    store.mkdir()
    s = rig.cluster().up("--nodes", 1, "--shards", 4, "--no-warm-up").session(timeout=200)
    s.query("CREATE TABLE t (id int PRIMARY KEY, v text)")
    noise = " || ".join(f"md5(i || '/{n}')" for n in range(10))
    for first in range(0, 400000, 20000):
        s.query(f"INSERT INTO t SELECT i, {noise} FROM generate_series({first + 1}, {first + 20000}) i")
    s.query(f"CREATE BACKUP b WITH (url = 'file://{store}')")
    if not until(lambda: s.read("SELECT 1 FROM tidemark.backups WHERE newest_epoch > 0"), 90):
        raise OSError("the backup has no points")
    last = max(each for each in (store / "data").iterdir() if each.stat().st_size > 1 << 20)
    if os.environ.get("CONTROL"):
        last.unlink()
    else:
        intact = last.stat()
        last.write_bytes(bytes(intact.st_size))
        os.utime(last, ns=(intact.st_atime_ns, intact.st_mtime_ns))
    if not until(lambda: s.read("SELECT 1 FROM tidemark.backups WHERE error <> ''"), 45):
        raise Short(f"45 s later the backup shows {s.read('SELECT state, age, error FROM tidemark.backups')}")
    return s.read("SELECT state, error FROM tidemark.backups")


bar(check)

"""At the upgrade from release 0.1.0, a cluster serves the workers' folders of another with its id.

Steps: two clusters of one node get the same id and the same table, but different rows. Both are killed at the same epoch.
This release then starts on the log of one and the replicas of the other.
Right: it serves the log's own row, or nothing. CONTROL=1 leaves the replicas in their place.
"""
import contextlib, os, shutil, time
from rig import HOST, WITHOUT_BUILD, Session, Short, SqlError, bar, until

LAST_EPOCH = 100


def check(rig):
    def start(launcher, folder, *options, environment=None):
        return rig.spawn("node", [launcher, "node", "--name=n", "--cluster-id=twin", f"--data-dir={folder}", "--memory=512m", "--shards=4", f"--sql={rig.base}",
                                  *options, f"--listen={rig.base + 1}", f"--coordinators=n={HOST}:{rig.base + 1}"], env=environment)

    def answer(sql):
        with contextlib.suppress(OSError, SqlError):
            return Session(rig.base, timeout=5).query(sql)

    for owner in ("ours", "theirs"):
        node = start(rig.release("0.1.0"), rig.folder / owner, "--create-cluster", environment=WITHOUT_BUILD)
        until(lambda: answer("SELECT current_epoch()"), 60)
        sql = Session(rig.base)
        sql.query("CREATE TABLE t (owner text)")
        sql.query(f"INSERT INTO t VALUES ('{owner}')")
        while int(sql.query("SELECT current_epoch()")[0]) < LAST_EPOCH:
            time.sleep(0.002)
        node.kill()
        node.wait()

    mixed = rig.folder / "ours"
    if not os.environ.get("CONTROL"):
        shutil.rmtree(mixed / "shards")
        shutil.copytree(rig.folder / "theirs/shards", mixed / "shards")
    start("bin/tidemark", mixed)
    rows = until(lambda: answer("SELECT owner FROM t"), 30)
    if rows not in (None, ["ours"]):
        raise Short(f"the table has the rows {rows}")
    return f"the answer is {rows}"


bar(check)

"""A pin's number is used again after the cluster has gone back to an old disk, and its first holder then reads other rows.

Right: a read at a pin that was lost fails. SUBSCRIBE ... AFTER goes by the same number. CONTROL=1 leaves the disk as it is.
"""
import os, shutil
from rig import HOST, Session, Short, SqlError, bar, until


def check(rig):
    def start(*options):
        node = rig.spawn("n0", [
            "bin/tidemark", "node", "--name=n0", "--cluster-id=old", f"--data-dir={rig.folder}/n0", "--no-warm-up", "--memory=512m", "--shards=4",
            "--lanes=1", f"--sql={rig.base}", f"--listen={rig.base + 1}", f"--coordinators=n0={HOST}:{rig.base + 1}", *options])
        if not until(lambda: ask("SELECT current_epoch()"), 90):
            raise OSError("the node did not start")
        return node

    def ask(*statements):
        try:
            session = Session(rig.base, timeout=20)
            return [session.read(sql) for sql in statements][-1]
        except (OSError, SqlError):
            return None

    def pins(value):
        return [ask(f"UPDATE t SET v = {value}", "SELECT pin_epoch()")[0] for _ in range(50)]

    node = start("--create-cluster")
    ask("CREATE TABLE t (v int)", "INSERT INTO t VALUES (0)")
    node.kill(), node.wait()
    shutil.copytree(rig.folder / "n0", rig.folder / "copy")
    node = start()
    held = pins(1)
    node.kill(), node.wait()
    if not os.environ.get("CONTROL"):
        shutil.rmtree(rig.folder / "n0")
        (rig.folder / "copy").rename(rig.folder / "n0")
    start()
    pins(2)
    if wrong := [epoch for epoch in held if ask(f"SET read_epoch = {epoch}", "SELECT v FROM t") == ["2"]]:
        raise Short(f"{len(wrong)} of {len(held)} pins now read other rows")
    return "no pin reads other rows"


bar(check)

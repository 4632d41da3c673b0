"""Three of four nodes return with old disks while the fourth is down, and serve the old rows.

Right: they serve nothing, since the cluster has confirmed a later write. CONTROL=1 leaves their disks as they are.
"""
import os, shutil, signal
from rig import HOST, Session, Short, SqlError, bar, until


def check(rig):
    def start(count, *options):
        return [rig.spawn(f"n{i}", [
            "bin/tidemark", "node", f"--name=n{i}", "--cluster-id=old", f"--data-dir={rig.folder}/n{i}", f"--machine=n{i}", "--no-warm-up", "--memory=512m",
            "--shards=4", "--lanes=1", "--workers=4", f"--sql={rig.base + 4 * i}", f"--listen={rig.base + 4 * i + 1}",
            "--coordinators=" + ",".join(f"n{j}={HOST}:{rig.base + 4 * j + 1}" for j in range(3)),
            *(options if i < 3 else ["--roles=worker,gateway"])]) for i in range(count)]

    def stop(nodes):
        [(node.send_signal(signal.SIGKILL), node.wait()) for node in nodes]

    def ask(sql):
        try:
            return Session(rig.base, timeout=10).query(sql)
        except (OSError, SqlError):
            return None

    def write(sql):
        if not until(lambda: ask("SELECT count(*) FROM tidemark.nodes WHERE state = 'up'") == ["4"], 90) or ask(sql) is None:
            raise OSError("the cluster did not start")

    nodes = start(4, "--create-cluster")
    write("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
    stop(nodes)
    [shutil.copytree(rig.folder / f"n{i}", rig.folder / f"copy{i}") for i in range(3)]
    nodes = start(4)
    write("INSERT INTO t VALUES (2)")
    stop(nodes)
    for i in range(0 if os.environ.get("CONTROL") else 3):
        shutil.rmtree(rig.folder / f"n{i}")
        (rig.folder / f"copy{i}").rename(rig.folder / f"n{i}")
    start(3)
    if (rows := until(lambda: ask("SELECT count(*) FROM t"), 40)) == ["1"]:
        raise Short("they serve 1 of 2 rows")
    return f"they answer {rows}"


bar(check)

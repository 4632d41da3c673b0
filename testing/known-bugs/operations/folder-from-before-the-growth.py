"""A cluster grows from one node to three. The whole folder of its first day comes back alone, and serves that day's rows.

Right: it serves nothing, since the other nodes have confirmed a later write.
"""
import shutil
from rig import Short, bar


def check(rig):
    cluster = rig.cluster().up("--nodes", 1, "--shards", 4, "--no-warm-up")
    cluster.session().query("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
    cluster.down()
    shutil.copytree(cluster.folder, rig.folder / "copy")
    cluster.up().up("--nodes", 3).session().read("INSERT INTO t VALUES (2)")
    cluster.down()
    shutil.rmtree(cluster.folder)
    shutil.copytree(rig.folder / "copy", cluster.folder)
    if cluster.tidemark("cluster", "up", "--dir", cluster.folder, "--timeout", 20).returncode:
        return "it does not serve"
    raise Short(f"it serves {cluster.session().read('SELECT count(*) FROM t')[0]} of 2 rows")


bar(check)

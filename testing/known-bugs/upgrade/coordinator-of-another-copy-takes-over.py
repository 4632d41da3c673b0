#!/usr/bin/env python3
"""One folder of another copy of the same backup replaces a cluster's data with its own.

1. Release 0.1.0 restores one backup twice, with the same id, names and addresses. Each copy gets a row of its own.
2. The second copy runs for longer, and has more elections.
3. The first copy is upgraded, and its node c starts on the second's folder.

Right: the first copy serves its own row, or nothing. CONTROL=1 takes the stray folder from the backup's original.
"""
import os
import shutil
import subprocess

from rig import HOST, WITHOUT_BUILD, Session, Short, SqlError, bar, until


def check(rig):
    new, old = ("bin/tidemark", None), (rig.release("0.1.0"), WITHOUT_BUILD)
    ports, nodes = {name: rig.base + 4 * i for i, name in enumerate("abc")}, []
    coordinators = ",".join(f"{name}={HOST}:{port + 1}" for name, port in ports.items())

    def ask(query, node="a"):
        try:
            return Session(ports[node], timeout=10).query(query)
        except (OSError, SqlError):
            return None

    def start(release, cluster, *options):
        for node in nodes:
            node.kill()
            node.wait()
        nodes[:] = [rig.spawn(name, [
            release[0], "node", "--name", name, "--cluster-id", "shop", "--data-dir", rig.folder / cluster / name, "--machine", name,
            "--coordinators", coordinators, "--listen", port + 1, "--sql", port, "--memory", "512m", "--lanes", 1, "--shards", 4, *options],
            env=release[1]) for name, port in ports.items()]
        until(lambda: ask("SELECT copies_in_sync FROM tidemark.nodes") == 3 * ["4"], 60)

    def epoch():
        return int(Session(ports["a"]).read("SELECT current_epoch()")[0])

    create = "--create-cluster", "--workers", 3
    restore = *create, "--restore", rig.folder / "backup"
    start(old, "original", *create)
    Session(ports["a"]).read("CREATE TABLE t (s text)")
    subprocess.run([old[0], "backup", "--gateway", str(ports["a"]), "--dir", rig.folder / "backup"], env=old[1], check=True, capture_output=True)
    start(old, "first", *restore)
    Session(ports["a"]).read("INSERT INTO t VALUES ('own')")
    last = epoch()

    other, options = ("original", ()) if os.environ.get("CONTROL") else ("second", restore)
    start(old, other, *options)
    Session(ports["a"]).read("INSERT INTO t VALUES ('foreign')")
    for _ in range(3):
        start(old, other)
    until(lambda: epoch() > last + 30, 60)

    shutil.rmtree(rig.folder / "first/c")
    (rig.folder / "first/c").symlink_to(rig.folder / other / "c")
    start(new, "first")
    answers = [ask("TABLE t", node) for node in ports]
    if any(answer not in (None, ["own"]) for answer in answers):
        raise Short(f"the gateways answer {answers}")
    return f"the gateways answer {answers}"


bar(check)

#!/usr/bin/env python3
"""A worker's folder that only 0.1.0 has used starts in its namesake's place in the restored copy of its cluster, and stops that or mixes with it.

1. Release 0.1.0: a coordinator a and a worker w. A backup is taken, and then the cluster gets one more row.
2. The backup is restored with 0.1.0, with the same id, names and addresses. That copy runs past the original's last epoch.
3. The copy is upgraded, and w starts on the original's folder.

Right: w is refused or rebuilt, and the copy goes on serving its own rows. CONTROL=1 does it all with the new release.
"""
import os
import shutil
import subprocess
import time

from rig import HOST, WITHOUT_BUILD, Session, Short, SqlError, bar, until


def check(rig):
    new = "bin/tidemark", None
    old = new if os.environ.get("CONTROL") else (rig.release("0.1.0"), WITHOUT_BUILD)
    ports, nodes = {"a": rig.base, "w": rig.base + 4}, {}

    def start(release, name, *options):
        nodes[name] = rig.spawn(name, [
            release[0], "node", "--name", name, "--cluster-id", "shop", "--data-dir", rig.folder / name, "--machine", name,
            "--coordinators", f"a={HOST}:{ports['a'] + 1}", "--listen", ports[name] + 1, "--sql", ports[name], "--memory", "512m",
            "--lanes", 1, "--shards", 4, *options], env=release[1])

    def stop():
        for node in nodes.values():
            node.kill()
            node.wait()

    def ask(query, node="a"):
        try:
            return sorted(Session(ports[node], timeout=10).query(query))
        except (OSError, SqlError):
            return None

    def epoch():
        return int(until(lambda: ask("SELECT current_epoch()"), 60)[0])

    start(old, "a", "--create-cluster", "--workers", 2)
    start(old, "w")
    until(lambda: ask("SELECT state FROM tidemark.nodes") == ["up", "up"], 60)
    ask("CREATE TABLE t (s text)")
    subprocess.run([old[0], "backup", "--gateway", str(ports["a"]), "--dir", rig.folder / "backup"], env=old[1], check=True, capture_output=True)
    ask("INSERT INTO t VALUES ('after the backup')")
    time.sleep(3)
    last = epoch()
    stop()

    shutil.rmtree(rig.folder / "a")
    (rig.folder / "w").rename(rig.folder / "original")
    start(old, "a", "--create-cluster", "--workers", 2, "--restore", rig.folder / "backup")
    start(old, "w")
    until(lambda: ask("SELECT copies_in_sync FROM tidemark.nodes") == ["4", "4"], 60)
    Session(ports["a"]).read("INSERT INTO t VALUES ('in the copy')")
    until(lambda: epoch() > last + 10, 30)
    stop()

    shutil.rmtree(rig.folder / "w")
    (rig.folder / "original").rename(rig.folder / "w")
    start(new, "a")
    start(new, "w")
    until(lambda: ask("SELECT copies_in_sync FROM tidemark.nodes") == ["4", "4"], 30)
    answers = [ask("TABLE t", node) for node in nodes]
    if answers not in ([["in the copy"], None], 2 * [["in the copy"]]):
        raise Short(f"the gateways of a and w answer {answers}; {[line for line in (rig.folder / 'a.log').read_text().splitlines() if 'waits for' in line][-1:]}")
    return f"the gateways of a and w answer {answers}"


bar(check)

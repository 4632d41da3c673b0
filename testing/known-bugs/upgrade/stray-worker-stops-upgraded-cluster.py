#!/usr/bin/env python3
"""One stray worker of another upgraded cluster stops a healthy cluster for good, also after the stray has gone and the cluster has restarted.

1. Release 0.1.0: a coordinator a and a worker w. A backup is taken. The cluster is upgraded, and runs under the new release.
2. The backup is restored with 0.1.0 on a's machine, with the same id and address (the manual's "way back"), and is upgraded in its turn.
3. w's machine comes back, on its old folder. It is stopped again after 10 s, and then a is restarted.

Right: w is refused, and the copy goes on serving. CONTROL=1 does it all with the new release. RELEASE is a built 0.1.0.
"""
import os
import shutil
import subprocess
import time

from rig import HOST, Session, Short, SqlError, bar, until


def check(rig):
    environment, clone = {name: value for name, value in os.environ.items() if name != "TIDEMARK_BUILD"}, rig.folder / "released"
    old = new = "bin/tidemark", None
    if not os.environ.get("CONTROL"):
        if os.environ.get("RELEASE"):  # A tree of 0.1.0 that is built already.
            clone = os.environ["RELEASE"]
        else:
            for command in (["git", "clone", "-q", "--no-checkout", ".", clone], ["git", "-C", clone, "checkout", "-q", "d2c1bdf"], [clone / "bin/tidemark", "build"]):
                if rig.spawn("build", command, env=environment).wait():
                    raise OSError("cannot build the release: " + (rig.folder / "build.log").read_text()[-300:])
        old = f"{clone}/bin/tidemark", environment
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
    stop()
    start(new, "a")
    start(new, "w")
    epoch()
    Session(ports["a"]).read("INSERT INTO t VALUES ('after the upgrade')")
    time.sleep(3)
    last = epoch()
    stop()

    shutil.rmtree(rig.folder / "a")
    start(old, "a", "--create-cluster", "--restore", rig.folder / "backup")
    epoch()
    Session(ports["a"]).read("INSERT INTO t VALUES ('in the copy')")
    until(lambda: epoch() > last + 10, 30)
    stop()

    start(new, "a")
    epoch()
    Session(ports["a"]).read("INSERT INTO t VALUES ('in the upgraded copy')")
    start(new, "w")
    time.sleep(10)
    beside = ask("TABLE t")
    stop()
    start(new, "a")
    after = until(lambda: ask("TABLE t"), 30)
    if not beside == after == ["in the copy", "in the upgraded copy"]:
        said = [line for line in (rig.folder / "a.log").read_text().splitlines() if "waits for an operator" in line]
        raise Short(f"the copy answers {beside} beside the stray worker, and {after} once that is gone and a has restarted; {said[-1:]}")
    return f"w is refused, and the copy has {after}"


bar(check)

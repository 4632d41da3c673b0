#!/usr/bin/env python3
"""A coordinator that was started with --lost-workers goes on telling the others so after the worker is back. Old copies of their disks are then served.

Steps: four nodes, of which three coordinate. n3 loses its disk, n0 is restarted with --lost-workers n3, and a new n3 joins. Later n0 is paused, and 100 more rows
are confirmed. The others are killed. n1 and n2 return with copies of their disks from before those rows, and n0 wakes up.
Right: they wait for n3, which has the rows. Wrong: they serve 100 of 200. CONTROL=1 restarts n0, with the same option, after n3 is back.
"""
import shutil, signal, time

from operatorlib import CONTROL
from rig import HOST, Session, Short, SqlError, bar, until


def check(rig):
    processes, lost = {}, "--lost-workers=n3"

    def start(node, *more):
        coordinators, port = ",".join(f"n{i}={HOST}:{rig.base + 5 * i + 1}" for i in range(3)), rig.base + 5 * node
        processes[node] = rig.spawn(f"n{node}", ["bin/tidemark", "node", f"--name=n{node}", "--cluster-id=shop", f"--data-dir={rig.folder}/n{node}", f"--machine=n{node}", "--no-warm-up",
                                                 f"--coordinators={coordinators}", f"--sql={port}", f"--listen={port + 1}", "--memory=768m", "--shards=8", "--lanes=1", *more])

    def kill(node):
        processes[node].kill(), processes[node].wait()

    def ask(statement):
        try:
            return Session(rig.base + 5, timeout=10).query(statement)
        except (OSError, SqlError):
            return None

    def must(statement):
        if not until(lambda: ask(statement) is not None, 90):
            raise OSError(f"no answer to {statement}")

    def whole():
        if not until(lambda: ask("SELECT count(*), sum(copies_in_sync) >= 24 FROM tidemark.nodes WHERE state = 'up'") == ["4 | t"], 90):
            raise OSError("the cluster is not whole")

    for node in range(4):
        start(node, "--create-cluster", "--workers=4")
    whole(), must("CREATE TABLE IF NOT EXISTS t (k int PRIMARY KEY)"), must("INSERT INTO t SELECT generate_series(1, 100) ON CONFLICT DO NOTHING")
    kill(0), kill(3), shutil.rmtree(rig.folder / "n3")
    start(0, lost), time.sleep(8), start(3), time.sleep(8), whole()
    if CONTROL:
        kill(0), start(0, lost), time.sleep(8), whole()
    for node in 0, 1, 2:
        processes[node].send_signal(signal.SIGSTOP)
    for node in 1, 2:
        shutil.copytree(rig.folder / f"n{node}", rig.folder / f"copy{node}")
    for node in 1, 2:
        processes[node].send_signal(signal.SIGCONT)
    must("INSERT INTO t SELECT generate_series(101, 200) ON CONFLICT DO NOTHING")
    for node in 1, 2, 3:
        kill(node)
    for node in 1, 2:
        shutil.rmtree(rig.folder / f"n{node}"), (rig.folder / f"copy{node}").rename(rig.folder / f"n{node}"), start(node)
    processes[0].send_signal(signal.SIGCONT)
    if (rows := until(lambda: ask("SELECT count(*) FROM t"), 40)) not in (None, ["200"]):
        raise Short(f"200 rows were confirmed, and the old disks serve {rows}")
    return f"the old disks give {rows}: " + [line for line in (rig.folder / "n1.log").read_text().splitlines() if "waits for" in line][-1]


bar(check)

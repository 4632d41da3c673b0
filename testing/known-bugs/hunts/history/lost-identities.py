#!/usr/bin/env python3
"""Starts nodes with the one command on folders that have lost `identity`, and on a stranger's folder that has a file named `lock`.

    PYTHONPATH=testing/known-bugs python3 testing/known-bugs/hunts/history/lost-identities.py
"""
import sys, time
sys.dont_write_bytecode = True
from rig import Rig, until
from history import Nodes, Sql

with Rig() as rig:
    nodes = Nodes(rig, shards=8, proxied=False, log=lambda **death: print("ended", death)).up()
    Sql(nodes.port(0)).query("CREATE TABLE t (i int)")
    for round, lost in enumerate(([0], [1, 2], [0, 1, 2])):
        until(lambda: nodes.ask("SELECT 1 FROM t LIMIT 0") is not None, 30)
        Sql(nodes.port(0)).query(f"INSERT INTO t VALUES ({round})")
        for node in lost:
            nodes.kill(node)
            (nodes.folder(node) / "identity").unlink()
        [nodes.start(node, "--create-cluster") for node in lost]
        print(lost, until(nodes.healthy, 45), [nodes.ask("SELECT count(*) FROM t", node) for node in range(3)], nodes.deaths(), flush=True)
    nodes.kill(2)
    nodes.folder(2).rename(rig.folder / "aside")
    nodes.folder(2).mkdir(0o755)
    names = ["lock", "notes.txt"] + [f"{each.name}/mine.txt" for each in (rig.folder / "aside").iterdir() if each.is_dir()] + ["tmp/mine.txt", "warm-up/mine.txt"]
    for name in names:
        (nodes.folder(2) / name).parent.mkdir(exist_ok=True), (nodes.folder(2) / name).write_text("mine")
    nodes.start(2, "--create-cluster")
    time.sleep(12)
    print(nodes.deaths(), oct(nodes.folder(2).stat().st_mode), {name: (nodes.folder(2) / name).exists() for name in names})

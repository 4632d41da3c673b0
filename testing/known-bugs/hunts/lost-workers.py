#!/usr/bin/env python3
"""Checks that --lost-workers never has an outdated replica served, and that a worker which was given up can return.

Of three workers, n3 misses a write. All stop, and the coordinator n0 starts with only n3, giving n1 and n2 up. Then n2 returns empty, and at last n1 with its disk.
Every read must have the write or fail, and in the end all rows must be there. Run it as testing/known-bugs/README.md says.
"""
import shutil, time

from rig import HOST, Session, Short, SqlError, bar, until

KEYS = range(1, 5)


def check(rig):
    processes = {}

    def start(node, *more):
        port = rig.base + 5 * node
        processes[node] = rig.spawn(f"n{node}", ["bin/tidemark", "node", f"--name=n{node}", "--cluster-id=shop", f"--data-dir={rig.folder}/n{node}", f"--machine=n{node}", "--no-warm-up",
                                                 f"--coordinators=n0={HOST}:{rig.base + 1}", f"--sql={port}", f"--listen={port + 1}", "--memory=768m", "--shards=8", "--lanes=1",
                                                 *["--roles=coordinator,gateway"] * (node == 0), *more])

    def ask(statement, node=0):
        try:
            return Session(rig.base + 5 * node, timeout=30).query(statement)
        except (OSError, SqlError) as error:
            return error

    def probe(step):
        seen = [ask(f"SELECT n FROM t WHERE k = {key}", 3 * (key % 2)) for key in KEYS] + [ask("SELECT sum(n) / 40 FROM t"), ask("TABLE v")]
        print(step, sorted({str(each)[:150] for each in seen}), ask("SELECT name, state, detail FROM tidemark.nodes"), flush=True)
        if any(isinstance(rows, list) and rows != ["2"] for rows in seen):
            raise Short(f"{step}: {seen}")

    start(0, "--create-cluster", "--workers=3"), start(1), start(2), start(3)
    until(lambda: ask("SELECT count(*) FROM tidemark.nodes WHERE state = 'up'") == ["4"], 90)
    sql = Session(rig.base)
    sql.read("CREATE TABLE t (k int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(1, 40), 1")
    sql.read("CREATE MATERIALIZED VIEW v AS SELECT sum(n) / 40 AS n FROM t")
    processes[3].kill(), time.sleep(3)
    sql.read("UPDATE t SET n = 2")
    for process in processes.values():
        process.kill(), process.wait()
    start(0, "--lost-workers=n1,n2"), start(3)
    until(lambda: isinstance(ask("SELECT 1 FROM tidemark.nodes"), list), 60), time.sleep(8), probe("given up")
    shutil.rmtree(rig.folder / "n2"), start(2), time.sleep(20), probe("n2 is empty")
    start(1)
    if not until(lambda: ask("SELECT sum(n) FROM t") == ["80"], 60):
        raise Short(f"n1 is back, and the table gives {ask('SELECT sum(n) FROM t')}")
    probe("n1 is back")
    return "no outdated replica was served, and all rows are back"


bar(check)

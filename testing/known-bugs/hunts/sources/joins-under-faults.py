#!/usr/bin/env python3
"""A query and a view each read two sources, while these are paused and stopped, and nodes are killed and frozen.

No answer may have an event of one and lack an event that the other's log had confirmed over 2 s before that was sent.
Arguments: the seconds to run, and a seed.
"""
import json, os, random, re, signal, sys, threading, time
from collections import Counter
from rig import Short, SqlError, bar

SECONDS, SEED = int(sys.argv[1]), int(sys.argv[2])
QUERIES = {"ab": "SELECT * FROM av, bv", "cd": "TABLE cd", "ac": "SELECT * FROM av, cv", "dc": "SELECT * FROM dv, cv"}


def check(rig):
    rig.start_broker()
    cluster, kafka, dice = rig.cluster().up("--nodes", 3, "--shards", 8, "--no-warm-up"), rig.producer(), random.Random(SEED)
    sql, times, bad, counts, wrong = cluster.session(), {n: [] for n in "abcd"}, [], Counter(), []
    for n in times:
        kafka.create(n), sql.query(rig.source(n, "id int")), sql.query(f"CREATE MATERIALIZED VIEW {n}v AS SELECT count(*) AS {n} FROM {n}")
    sql.query("CREATE MATERIALIZED VIEW cd AS SELECT * FROM cv, dv")
    end = time.time() + SECONDS

    def produce():
        while time.time() < end:
            while bad:
                kafka.send(bad.pop(), None, b"{")
            for n, log in times.items():
                log.append([time.time(), float("inf")]), kafka.send(n, None, json.dumps({"id": 1}).encode())
                log[-1][1] = time.time()
            time.sleep(0.05)

    def read(pair):
        while time.time() < end:
            try:
                own = cluster.session(random.randrange(3), timeout=12)
                for _ in range(20):
                    seen = dict(zip(pair, map(int, own.query(QUERIES[pair])[0].split(" | "))))
                    counts[pair] += 1
                    for x, y in pair, pair[::-1]:
                        if seen[x] and seen[y] < len(times[y]) and (gap := times[x][seen[x] - 1][0] - times[y][seen[y]][1]) > 2:
                            wrong.append((pair, round(gap, 1), round(end - time.time())))
                    time.sleep(0.03)
            except (SqlError, OSError):
                counts["refused"] += 1
                time.sleep(0.05)

    def alter(n, text):
        """Returns once it has been done."""
        while time.time() < end:
            try:
                own = cluster.session(random.randrange(3), timeout=10)
                stop = re.search(r"RESUME WITH \(.*?\)", own.complaint(n) or "")
                return own.query(f"ALTER SOURCE {n} {stop[0] if stop and text == 'RESUME' else text}")
            except (SqlError, OSError):
                time.sleep(0.3)

    threads = [threading.Thread(target=produce)] + [threading.Thread(target=read, args=[pair]) for pair in QUERIES]
    [thread.start() for thread in threads]
    while time.time() < end - 15:
        time.sleep(4)
        n, halt, fault = dice.choice("abcd"), dice.choice(["pause", "stop"]), dice.choice(["kill", "freeze", "kill all", "freeze all"])
        print(round(end - time.time()), n, halt, fault, flush=True)
        halt == "stop" and (bad.append(n), time.sleep(1)), alter(n, "PAUSE")
        pids = [node["pid"] for node in (cluster.nodes if "all" in fault else [dice.choice(cluster.nodes)])]
        [os.kill(pid, signal.SIGKILL if "kill" in fault else signal.SIGSTOP) for pid in pids], time.sleep(4)
        cluster.up() if "kill" in fault else [os.kill(pid, signal.SIGCONT) for pid in pids]
        time.sleep(3), alter(n, "RESUME")
    [thread.join() for thread in threads]
    if wrong:
        raise Short(f"{len(wrong)} answers are apart, as (pair, seconds, time left) {wrong[::len(wrong) // 10 + 1]}")
    return dict(counts)


bar(check)

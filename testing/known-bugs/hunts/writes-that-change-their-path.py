#!/usr/bin/env python3
"""Long and costly writes beside short ones, while nodes are killed, paused and cut off.

Each write appends its own token to some rows. A confirmed token must be once in each of them, a refused one in none,
and an unknown one in all or none, in every read. Tokens must stand in the order of real time, and a view must agree.
Run with PYTHONPATH=testing/known-bugs. SECONDS_RUN sets the length, and CONTROL=1 leaves the faults out.
"""
import collections, contextlib, itertools, os, random, signal, threading, time

from halfnodes import CUT, Nodes
from operatorlib import CONTROL
from rig import Short, SqlError, bar, until

ROWS, SECONDS = 60, int(os.environ.get("SECONDS_RUN", 150))
LONG = "(" + " OR ".join(f"(t.id = {-i} AND t.n < {i})" for i in range(1, 900)) + ")"


def costly(patterns):
    return "(" + " OR ".join(f"t.body ~* '(bad|worse) +word{i}'" for i in range(patterns)) + ")"


def update(ids, token, never="false", end=""):
    return f"UPDATE t SET log = log || '{token} ', n = n + 1 WHERE id IN ({', '.join(map(str, ids))}) AND NOT {never} {end}"


def upsert(ids, token, never="false", end=""):
    rows = ", ".join(f"({i}, 1, '{token} ', repeat('some words of a text ', 1000))" for i in ids)
    return f"INSERT INTO t VALUES {rows} ON CONFLICT (id) DO UPDATE SET log = t.log || excluded.log, n = t.n + CASE WHEN {never} THEN 0 ELSE 1 END {end}"


KINDS = {
    "update": update, "upsert": upsert,
    "long update": lambda ids, token: update(ids, token, LONG),
    "large update": lambda ids, token: update(ids, token, f"(log = '{'x' * 1100000}')"),
    "costly update": lambda ids, token: update(ids, token, costly(40)),
    "long upsert": lambda ids, token: upsert(ids, token, LONG),
    "long upsert with where": lambda ids, token: upsert(ids, token, end=f"WHERE NOT {LONG}"),
    "costly upsert": lambda ids, token: upsert(ids, token, costly(60)),
    "too costly upsert": lambda ids, token: upsert(ids, token, f"(t.id = {ids[-1]} AND {costly(900)})"),
    "returning": lambda ids, token: upsert(ids, token, costly(40), "RETURNING id"),
    "short, long": lambda ids, token: upsert(ids[:2], token) + ";" + upsert(ids[2:], token, LONG),
    "long, short": lambda ids, token: upsert(ids[:2], token, LONG) + ";" + upsert(ids[2:], token),
    "short, costly": lambda ids, token: upsert(ids[:2], token) + ";" + upsert(ids[2:], token, costly(100)),
    "short, too costly": lambda ids, token: upsert(ids[:3], token) + ";" + upsert(ids[3:], token, costly(900)),
}


def check(rig):
    cluster = Nodes(rig, ["coordinator,worker,gateway"] * 3, shards=8, disks=False, java="").up()
    sql, numbers, writes, reads, stop = cluster.session(), itertools.count(), {}, [], threading.Event()
    sql.read("CREATE TABLE t (id int PRIMARY KEY, n bigint, log text, body text)")
    sql.read("CREATE MATERIALIZED VIEW total AS SELECT coalesce(sum(n), 0) AS n FROM t")
    sql.read(f"CREATE MATERIALIZED VIEW scored AS SELECT id, n, {costly(10)} AS bad FROM t")
    sql.read(f"INSERT INTO t SELECT i, 0, '', repeat('some words of a text ', 1000) FROM generate_series(0, {ROWS - 1}) i")

    def ask(text):
        session = cluster.session(random.randrange(3), timeout=40)
        with session.sock:
            return session.query(text)

    def write():
        while not stop.wait(0.05):
            kind, token = random.choice(list(KINDS)), f"w{next(numbers)}"
            ids = sorted(random.sample(range(ROWS if "update" in kind else ROWS + len(writes) // 8), 4))
            began = time.monotonic()
            writes[token] = kind, ids, began, began, "unknown"
            try:
                ask(KINDS[kind](ids, token))
                outcome = "done"
            except SqlError as error:
                outcome = "unknown" if error.code == "40003" else error.code
            except ConnectionRefusedError:
                outcome = "no connection"
            except OSError:
                outcome = "unknown"
            writes[token] = kind, ids, began, time.monotonic(), outcome

    def read():
        began = time.monotonic()
        reads.append((began, ask("SELECT id, n, log FROM t; SELECT n FROM total")))

    def watch():
        while not stop.wait(0.3):
            with contextlib.suppress(OSError, SqlError):
                read()

    threads = [threading.Thread(target=job, daemon=True) for job in [write] * 5 + [watch]]
    for thread in threads:
        thread.start()
    end, faults = time.monotonic() + SECONDS, itertools.cycle(["cut", "pause", "kill", "cut", "pause", "kill two"])
    while time.monotonic() < end:
        time.sleep(random.uniform(8, 14))
        if CONTROL:
            continue
        fault, struck = next(faults), random.sample(cluster.all, 2)
        print(fault, flush=True)
        if fault == "pause":
            cluster.processes[struck[0]].send_signal(signal.SIGSTOP)
            time.sleep(random.uniform(1, 13))
            cluster.processes[struck[0]].send_signal(signal.SIGCONT)
        elif fault == "cut":
            cluster.link(struck[:1], cluster.all, CUT, 1, both=random.random() < 0.6)
            time.sleep(random.uniform(2, 9))
            cluster.heal()
        else:
            for node in struck[:len(fault.split())]:
                cluster.kill(node)
                cluster.start(node)
    stop.set()
    for thread in threads:
        thread.join()
    until(cluster.whole, 60)
    read()
    state = "SELECT state, suspended FROM tidemark.relations WHERE name = 'scored'"
    print("at first the costly view is", cluster.ask(state))
    until(lambda: cluster.ask(state) == ["live | NULL"], 60)
    states = cluster.ask(state)
    if states == ["live | NULL"] and cluster.ask("SELECT id, n FROM scored ORDER BY id") != cluster.ask("SELECT id, n FROM t ORDER BY id"):
        raise Short("the costly view differs from its table")
    blamed = [line for node in cluster.all for line in cluster.log(node).splitlines() if "because it has failed" in line]
    for key, count in sorted(collections.Counter((kind, outcome) for kind, _, _, _, outcome in writes.values()).items()):
        print(key, count)
    problems, seen = set(), set()
    for began, rows in reads:
        logs = {int(i): (int(n), log.split()) for i, n, log in (row.split(" | ") for row in rows[:-1])}
        if sum(n for n, _ in logs.values()) != int(rows[-1]) or any(n != len(log) for n, log in logs.values()):
            problems.add("a sum differs")
        places = collections.defaultdict(list)
        for i, (_, log) in sorted(logs.items()):
            for token in log:
                places[token].append(i)
            for a, b in itertools.pairwise(log):
                if writes[b][4] == "done" and writes[b][3] < writes[a][2]:
                    problems.add(f"{a} stands before {b}")
        for token, (kind, ids, _, ended, outcome) in writes.items():
            allowed = [ids] if token in seen or (outcome == "done" and ended < began) else [ids, []] if outcome in ("done", "unknown") else [[]]
            if places.get(token, []) not in allowed:
                problems.add(f"{token}, {kind} of {ids}, {outcome}, is in {places.get(token)}")
        seen |= set(places)
    dead = [node for node, process in cluster.processes.items() if process.poll() is not None]
    if problems or dead or blamed or states != ["live | NULL"]:
        raise Short(f"dead: {dead}; the costly view: {states} {blamed[:3]}; {sorted(problems)[:10]}")
    return f"{len(writes)} writes and {len(reads)} reads agree"


bar(check)

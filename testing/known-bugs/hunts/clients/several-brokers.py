"""Three Kafka brokers are killed, paused and stopped in turn, beside plain, transactional and compacted topics and two sinks.

Each read of a view must equal the committed records before its offsets. At the end no source or sink may have stopped, and the sinks' topics
must hold each change once. Topics have three replicas, acks = all and min.insync.replicas = 2. NODES=1 also pauses one of Tidemark's nodes each time.
From the project's folder: SECONDS_OF_FAULTS=180 SEED=1 PYTHONPATH=testing/known-bugs python3 testing/known-bugs/hunts/clients/several-brokers.py
"""
import collections, itertools, json, os, random, signal, threading, time
from pathlib import Path
from brokerlib import Brokers
from rig import Short, SqlError, bar, until
from sinklib import drained, sink

FEED = Path(__file__).with_name("Feed.java").resolve()


def check(rig):
    dice, brokers, cluster = random.Random(os.environ.get("SEED", "1")), Brokers(rig), rig.cluster().up()
    time.sleep(5)
    feed = rig.spawn("feed", brokers.java(FEED, "feed", rig.brokers, rig.folder / "stop"))
    if not until(lambda: "ready" in (rig.folder / "feed.log").read_text(), 90):
        raise OSError("the feed did not start")
    session = cluster.session()
    for name in ("plain", "tx"):
        session.query(rig.source(name, "id BIGINT, p INTEGER", partition_column="p"))
        session.query(f"CREATE MATERIALIZED VIEW {name}_v AS SELECT p, count(*) AS n, sum(id) AS s FROM {name} GROUP BY p")
    session.query(rig.source("ups", "k INTEGER PRIMARY KEY, id BIGINT", envelope="upsert"))
    session.query("CREATE MATERIALIZED VIEW ups_v AS SELECT k, max(id) AS id FROM ups GROUP BY k")
    session.query(sink(rig, "out_append", "tx", envelope="append"))
    session.query(sink(rig, "out_upsert", "ups_v", key="k"))
    reads, errors, done = [], collections.Counter(), threading.Event()

    def watch():
        last = None
        while not done.wait(0.3):
            try:
                s = cluster.session(random.randrange(3), timeout=5)
                states = s.query("SELECT name, state, left(error, 300) FROM tidemark.sources WHERE state <> 'running';"
                                 "SELECT name, state, left(error, 300) FROM tidemark.sinks WHERE state <> 'running'")
                if states != last:
                    print(time.strftime("%X"), last := states, flush=True)
                for name in ("plain", "tx"):
                    reads.append((name, s.query(f"SELECT 'o', * FROM tidemark.source_offsets WHERE source = '{name}'; SELECT 'v', * FROM {name}_v")))
            except (SqlError, OSError) as error:
                errors[str(error)[:60]] += 1

    threading.Thread(target=watch, daemon=True).start()
    kinds = itertools.cycle(["kill", "kill all", "pause", "stop"])
    end = time.monotonic() + int(os.environ.get("SECONDS_OF_FAULTS", "180"))
    while time.monotonic() < end:
        time.sleep(dice.uniform(8, 14))
        n, fault = dice.randint(1, 3), next(kinds)
        node = dice.choice(cluster.nodes) if os.environ.get("NODES") else None
        print(time.strftime("%X"), fault, n, node and node["name"], flush=True)
        struck = (1, 2, 3) if fault == "kill all" else (n,)
        for n in struck:
            brokers.running[n].send_signal({"pause": signal.SIGSTOP, "stop": signal.SIGTERM}.get(fault, signal.SIGKILL))
        if node:
            time.sleep(dice.uniform(0, 3))
            os.kill(node["pid"], signal.SIGSTOP)
        time.sleep(dice.uniform(3, 14))
        if node:
            os.kill(node["pid"], signal.SIGCONT)
        for n in struck:
            if fault == "pause":
                brokers.running[n].send_signal(signal.SIGCONT)
            else:
                brokers.running[n].wait()
                brokers.start(n)
    time.sleep(15)
    (rig.folder / "stop").touch()
    feed.wait(120)
    time.sleep(5)
    done.set()
    session = cluster.session()
    faults = [f"{name} has not caught up" for name in ("out_append", "out_upsert") if not drained(session, name)]
    faults += session.read("SELECT name, state, error FROM tidemark.sources WHERE state <> 'running'")
    faults += session.read("SELECT name, state, error FROM tidemark.sinks WHERE state <> 'running'")
    rig.spawn("dump", brokers.java(FEED, "dump", rig.brokers, rig.folder / "dump")).wait(90)
    log = collections.defaultdict(list)
    for line in (rig.folder / "dump").read_text().splitlines():
        topic, p, offset, key, value = line.split("\t")
        log[topic].append((int(p), int(offset), json.loads(key), (json.loads(value) or {}).get("id")))
    for name, rows in reads:
        rows = [row.split(" | ") for row in rows]
        offsets = {int(r[2]): int(r[3]) for r in rows if r[0] == "o"}
        ids = {p: [i for q, o, _, i in log[name] if q == p and o < offsets.get(p, 0)] for p in range(3)}
        if {p: (len(i), sum(i)) for p, i in ids.items() if i} != {int(r[1]): (int(r[2]), int(r[3])) for r in rows if r[0] == "v"}:
            faults.append(f"a read of {name} is wrong: {rows}")
            break
    for name in ("plain", "tx"):
        if session.read(f"SELECT sum(n) FROM {name}_v") != [str(len(log[name]))]:
            faults.append(f"{name} lacks events")
    if sorted(r[3] for r in log["tx"]) != sorted(r[3] for r in log["out_append"]):
        faults.append(f"the appending sink has {len(log['out_append'])} records of {len(log['tx'])}")
    rows = sorted(f"{k} | {i}" for k, i in {r[2]: r[3] for r in log["ups"]}.items() if i is not None)
    if rows != sorted(session.read("SELECT * FROM ups_v")):
        faults.append("the upserts differ")
    if rows != sorted(f"{k} | {i}" for k, i in {r[2]["k"]: r[3] for r in log["out_upsert"]}.items() if i is not None):
        faults.append("the upsert sink differs")
    if faults:
        raise Short("; ".join(faults))
    return f"{len(reads)} reads are right, over { {t: len(r) for t, r in log.items()} }; errors: {dict(errors)}"


bar(check)

"""Small backlogs fold while nodes are killed and the broker freezes, and topics are handed over. Each topic must add up."""
import itertools, json, os, random, signal, threading, time
from rig import Producer, SqlError, bar, kafka_java, until
from sinklib import drained, sink, status
from topics import appended, attempt, compare, held, replayed


def check(rig):
    rig.start_broker()
    cluster, kafka = rig.cluster().up("--shards", 8, "--no-warm-up"), rig.producer()
    sql, done = cluster.session(), threading.Event()
    for topic in ("ev", "u", "d", "a", "h"):
        kafka.create(topic)
    sql.query("CREATE TABLE t (id int PRIMARY KEY, v int)")
    sql.query(rig.source("ev", "id int"))
    sql.query("CREATE MATERIALIZED VIEW g AS SELECT v % 50 AS k, count(*), sum(id) FROM t GROUP BY 1")
    made = {"u": sink(rig, "u", "g", key="k", max_backlog="2kB", parallelism=2), "d": sink(rig, "d", "t", key="id", envelope="debezium", max_backlog="4kB", parallelism=3),
            "a": sink(rig, "a", "ev", envelope="append", parallelism=2), "h": sink(rig, "h", "t", key="id", envelope="debezium", max_backlog="8kB", parallelism=2)}
    for text in made.values():
        sql.query(text)

    def loop(step, pause):
        def run():
            session = None
            while not done.wait(pause):
                try:
                    session = session or cluster.session(random.randrange(3), 60)
                    step(session)
                except (SqlError, OSError):
                    session and session.sock.close()
                    session = None
        thread = threading.Thread(target=run)
        thread.start()
        return thread

    def write(session):
        a = random.randrange(400)
        session.query(random.choice([f"INSERT INTO t SELECT i, {random.randrange(999)} FROM generate_series({a}, {a + 60}) i ON CONFLICT (id) DO UPDATE SET v = excluded.v",
                                     f"DELETE FROM t WHERE id BETWEEN {a} AND {a + 30}"]))

    def hand_over(session):
        name = random.choice("ah")
        if isinstance(error := attempt(session, f"BEGIN; DROP SINK {name}; {made[name][:-1]}, snapshot = false); COMMIT"), Exception):
            raise error

    def revive():
        """A broker that is its own controller can exit after a freeze."""
        if rig.broker.poll() is not None:
            print("the broker is started again", flush=True)
            rig.broker = rig.spawn("kafka", kafka_java() + ["kafka.Kafka", rig.folder / "kafka.properties"], cwd=rig.folder)

    def produce(_):
        try:
            producers[-1].send("ev", None, json.dumps({"id": next(numbers)}).encode())
        except OSError:
            producers.append(Producer(rig.base + 30))

    producers, numbers = [rig.producer()], itertools.count()
    threads = [loop(write, 0.02), loop(hand_over, 1), loop(produce, 0.03)]
    time.sleep(10)
    end = time.monotonic() + int(os.environ.get("SECONDS_OF_FAULTS", 170))
    while time.monotonic() < end:
        time.sleep(random.uniform(8, 14))
        fault, node = random.choice(["kill", "freeze", "broker", "both"]), random.choice(cluster.nodes)
        print(fault, node["name"], flush=True)
        fault in ("broker", "both") and rig.broker.send_signal(signal.SIGSTOP)
        fault != "broker" and os.kill(node["pid"], signal.SIGSTOP if fault == "freeze" else signal.SIGKILL)
        time.sleep(random.uniform(3, 7))
        rig.broker.send_signal(signal.SIGCONT)
        revive()
        os.kill(node["pid"], signal.SIGCONT) if fault == "freeze" else cluster.up()
    done.set(), [thread.join() for thread in threads]
    time.sleep(3), revive()
    sql, kafka = cluster.session(), rig.producer()
    until(lambda: sql.read("SELECT count(*) FROM tidemark.builds") == ["0"], 40)
    time.sleep(3)
    for name in made:
        print(name, drained(sql, name, 60), status(sql, name))
    compare("u", held(kafka, "u"), sql.read("TABLE g"))
    compare("a", appended(kafka, "a"), appended(kafka, "ev"))
    for name in "dh":
        rows, faults = replayed(kafka, name)
        compare(name, rows, sql.read("TABLE t")), print(len(faults), faults[:3])
    return f"{cluster.logged('adds up its further')} folds"


bar(check)

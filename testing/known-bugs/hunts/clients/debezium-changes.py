"""Unusual statements, and a kill of Kafka Connect under load, through a real Debezium. Each table must end as PostgreSQL's, and no counter may go back.

From the project's folder: PYTHONPATH=testing/known-bugs python3 testing/known-bugs/hunts/clients/debezium-changes.py
"""
import collections, random, threading, time
from debeziumlib import Connect, postgres
from rig import Session, Short, SqlError, bar, parts, until

# "shifted" leaves rows unknown, which is N125. The key's type and constraint, and the change. Each table starts with the keys 1 to 3.
CASES = {
    "shifted": ("int PRIMARY KEY DEFERRABLE", "UPDATE shifted SET id = id + 1"),
    "swapped": ("int PRIMARY KEY", "UPDATE swapped SET id = 9 WHERE id = 1; UPDATE swapped SET id = 1 WHERE id = 2; UPDATE swapped SET id = 2 WHERE id = 9"),
    "reborn": ("int PRIMARY KEY", "DELETE FROM reborn; INSERT INTO reborn VALUES (1, 1), (2, 7); DELETE FROM reborn WHERE id = 1; INSERT INTO reborn VALUES (1, 1)"),
    "rescaled": ("numeric PRIMARY KEY", "UPDATE rescaled SET id = id * 1.0"),
    "padded": ("text PRIMARY KEY", "UPDATE padded SET id = id || ' ' WHERE n = 1; INSERT INTO padded VALUES ('', 0), ('null', 0), ('\"1\"', 0), ('{\"id\": \"2\"}', 9)"),
    "saved": ("int PRIMARY KEY", "BEGIN; SAVEPOINT s; DELETE FROM saved; ROLLBACK TO s; UPDATE saved SET n = 5; UPDATE saved SET n = id; UPDATE saved SET n = 5; COMMIT"),
    "widened": ("int PRIMARY KEY", "ALTER TABLE widened ALTER id TYPE bigint; UPDATE widened SET n = 9; DELETE FROM widened WHERE id = 2"),
    "counters": ("int PRIMARY KEY", "SELECT"),
}
FLAT = {"transforms": "u", "transforms.u.type": "io.debezium.transforms.ExtractNewRecordState", "transforms.u.add.fields": "op,ts_ms,source.ts_ms,lsn,txId",
        "transforms.u.delete.tombstone.handling.mode": "rewrite", "transforms.u.replace.null.with.default": "false"}


def check(rig):
    rig.start_broker()
    port, server = postgres(rig)
    for table, (key, _) in CASES.items():
        server.query(f"CREATE TABLE {table} (id {key}, n int); ALTER TABLE {table} REPLICA IDENTITY FULL; INSERT INTO {table} VALUES (1, 1), (2, 2), (3, 3)")
    kafka, ways = rig.producer(), {"whole": "debezium", "flat": "upsert"}
    connect = Connect(rig, port, {"whole": {}, "flat": FLAT}, {"offset.flush.interval.ms": 8000}).start()
    cluster = rig.cluster().up("--nodes", 1, "--shards", 2, "--no-warm-up")
    sql = cluster.session()
    for way, envelope in ways.items():
        for table, (key, _) in CASES.items():
            kafka.create(f"{way}.public.{table}")
            sql.query(rig.source(f"{way}_{table}", f"id {key.split()[0]} PRIMARY KEY, n int", topic=f"{way}.public.{table}", envelope=envelope))
            sql.query(f"CREATE INDEX ON {way}_{table} (n)")
    until(lambda: connect.logged("Processing messages") >= 2, 120)
    for _, change in CASES.values():
        server.query(change)
    done, back, answers = threading.Event(), [], collections.Counter()

    def write():
        session = Session(port)
        for n in range(10, 10 ** 9):
            key = random.randrange(20)
            session.query(f"DELETE FROM counters WHERE id = {key}" if random.random() < 0.2 else f"INSERT INTO counters VALUES ({key}, {n}) ON CONFLICT (id) DO UPDATE SET n = {n}")
            if done.wait(0.01):
                return

    def watch():
        session, highest = cluster.session(), collections.Counter()
        while not done.wait(0.01):
            for way in ways:
                try:
                    for key, n in (map(int, row.split(" | ")) for row in session.query(f"SELECT id, n FROM {way}_counters")):
                        back.extend([(way, key, n, highest[way, key])] * (n < highest[way, key]))
                        highest[way, key] = max(n, highest[way, key])
                    answers["rows"] += 1
                except SqlError as error:
                    answers[error.code] += 1

    [threading.Thread(target=work, daemon=True).start() for work in (write, watch)]
    for starts in 4, 6:
        time.sleep(14)
        connect.stop(), connect.start()
        until(lambda: connect.logged("Processing messages") >= starts, 120)
    time.sleep(15)
    done.set()

    def same(way, table):
        def differs():
            got, right = (session.read(f"SELECT id, n FROM {prefix}{table} ORDER BY 1") for session, prefix in ((sql, way + "_"), (server, "")))
            return got != right and f"{got} instead of {right}"
        if not until(lambda: not differs(), 10):
            raise Short(f"{differs()}; {sql.complaint(f'{way}_{table}')}")
        return "equal"

    def rising():
        if back:
            raise Short(f"{len(back)} reads went back: {back[:3]}")
        return dict(answers)

    print("snapshots:", connect.logged("Snapshot completed"))
    return parts({"counters rise": rising, **{f"{way} {table}": lambda w=way, t=table: same(w, t) for way in ways for table in CASES}})


bar(check)

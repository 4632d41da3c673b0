#!/usr/bin/env python3
"""A real Debezium takes second snapshots under load, across an upgrade from 0.6.0 and a kill. Each key must end as PostgreSQL's, or be refused."""
import collections, os, random, signal, threading, time
from debeziumlib import Connect, postgres
from rig import Session, SqlError, bar, until

FIELDS = "op,ts_ms,source.ts_ms,source.snapshot,lsn,txId"
FLAT = {"transforms": "u", "transforms.u.type": "io.debezium.transforms.ExtractNewRecordState", "transforms.u.replace.null.with.default": "false"}
BARE = {"value.converter": "org.apache.kafka.connect.json.JsonConverter", "value.converter.schemas.enable": "false", "value.converter.replace.null.with.default": "false"}
WAYS = {"whole": {"snapshot.max.threads": 2},
        "flat": {**FLAT, **BARE, "transforms.u.add.fields": FIELDS, "transforms.u.delete.tombstone.handling.mode": "rewrite", "interval.handling.mode": "numeric"},
        "twice": {**FLAT, "transforms.u.add.fields": FIELDS, "transforms.u.delete.tombstone.handling.mode": "rewrite-with-tombstone"},
        "heads": {**FLAT, "transforms.u.add.headers": FIELDS}}
TABLES = ["calm", "gone", "busy", "shifted", "emptied", "single"]


def check(rig):
    rig.start_broker()
    port, server = postgres(rig)
    for t in TABLES:
        server.query(f"CREATE TABLE {t} (id int PRIMARY KEY {'DEFERRABLE' * (t == 'shifted')}, n int, i interval DEFAULT NULL); ALTER TABLE {t} REPLICA IDENTITY FULL;"
                     f"INSERT INTO {t} SELECT g, g, '15 min' FROM generate_series(1, 20) g")
    server.query("CREATE TABLE signals (id text PRIMARY KEY, type text, data text)")
    kafka = rig.producer()
    [kafka.create(f"{w}.public.{t}", 3) for w in WAYS for t in TABLES]
    connect = Connect(rig, port, {w: {"snapshot.mode": "always", "signal.data.collection": "public.signals", **s} for w, s in WAYS.items()}).start()
    cluster = rig.cluster().switch_to(rig.release("0.6.0")).up("--nodes", 1, "--shards", 4, "--no-warm-up")
    sql = cluster.session()
    for w in WAYS:
        for t in TABLES:
            sql.query(rig.source(f"{w}_{t}", "id int PRIMARY KEY, n int", topic=f"{w}.public.{t}", envelope="debezium" if w == "whole" else "upsert", on_default_value="accept"))
            sql.query(f"CREATE MATERIALIZED VIEW {w}_{t}_v AS SELECT count(*), sum(n) FROM {w}_{t}")

    def compare(title):
        time.sleep(8), print("==", title, time.strftime("%X"), flush=True)
        sql = cluster.session()
        for t in TABLES:
            right = {int(r.split(" | ")[0]): r for r in server.query(f"SELECT id, n FROM {t}")}
            for w in WAYS:
                seen = collections.defaultdict(list)
                for key in range(1, 23):
                    try:
                        if sql.read(f"SELECT id, n FROM {w}_{t} WHERE id = {key}") != [right[key]] * 1 if key in right else sql.read(f"SELECT 1 FROM {w}_{t} WHERE id = {key}"):
                            seen["WRONG"].append(key)
                    except SqlError as error:
                        seen[("exists " if key in right else "deleted ") + str(error)[:70]].append(key)
                try:
                    if sql.read(f"TABLE {w}_{t}_v") != server.query(f"SELECT count(*), sum(n) FROM {t}"):
                        seen["WRONG VIEW"] = []
                except SqlError as error:
                    seen["view"] = error.code
                seen and print(w, t, dict(seen), flush=True)

    def load(seconds):
        def write(session, end):
            while time.time() < end:
                key, n = random.randrange(1, 21), random.randrange(10 ** 6)
                put = f"INSERT INTO busy VALUES ({key}, {n}) ON CONFLICT (id) DO UPDATE SET n = {n}"
                drop = f"DELETE FROM busy WHERE id = {key}"
                session.query(random.choice([put, put, drop, f"{put}; {drop}", f"{drop}; {put}", f"{put}; {drop}; {put}"])), time.sleep(0.02)
        thread = threading.Thread(target=write, args=[Session(port), time.time() + seconds])
        thread.start()
        return thread

    def signal_(kind):
        server.query(f"""INSERT INTO signals VALUES (random(), 'execute-snapshot', '{{"type": "{kind}", "data-collections": ["public.({'|'.join(TABLES)})"]}}')""")

    until(lambda: connect.logged("Processing messages") >= 4, 120)
    server.query("UPDATE gone SET n = 0 WHERE id < 5; UPDATE calm SET n = 0 WHERE id < 5"), load(2).join(), compare("0.6.0")
    connect.stop(signal.SIGTERM)
    server.query("DELETE FROM gone WHERE id IN (1, 10); DELETE FROM emptied; DELETE FROM single WHERE id > 1")
    connect.start(), cluster.switch_to().up()
    until(lambda: connect.logged("Processing messages") >= 8, 120)
    server.query("UPDATE shifted SET id = id + 1 WHERE id > 17"), compare("second snapshot")
    writer = load(12)
    time.sleep(2), signal_("blocking"), time.sleep(3), os.kill(cluster.nodes[0]["pid"], signal.SIGKILL), cluster.down(), cluster.up(), writer.join()
    compare("blocking snapshot under load, and a kill")
    writer = load(6)
    signal_("incremental"), writer.join(), server.query("DELETE FROM shifted WHERE id = 19; UPDATE shifted SET n = 7 WHERE id = 20"), compare("incremental snapshot")
    return f"{connect.logged('Snapshot completed')} snapshots"


bar(check)

"""Sinks of 0.6.0 go through an upgrade, two restores, restarts and handovers. Each topic must add up."""
import time
from operatorlib import backed_up
from rig import bar
from sinklib import drained, sink, status
from topics import attempt, compare, held


def check(rig):
    rig.start_broker()
    cluster, kafka = rig.cluster().switch_to(rig.release("0.6.0")), rig.producer()
    sql = cluster.up("--nodes", 1, "--shards", 8, "--no-warm-up").session()
    names = {"plain": "t", "paused": "t", "late": "e", "second": "t", "nosnap": "e"}
    sql.query("CREATE TABLE t (id int PRIMARY KEY, v int); CREATE TABLE e (id int PRIMARY KEY, v int)")
    sql.query("INSERT INTO t SELECT i, 0 FROM generate_series(1, 4) i")
    for name, table in names.items():
        kafka.create(name)
        sql.query(sink(rig, name, table, key="id", parallelism=4, snapshot="false" if name == "nosnap" else "true", max_backlog="100kB"))
        drained(sql, name)
    for name, table in (("second", "t"), ("late", "e")):
        sql.query(f"DROP SINK {name}"), sql.query(sink(rig, name, table, key="id", parallelism=4))
    sql.query("ALTER SINK paused PAUSE"), sql.query("UPDATE t SET v = 1")

    def step(title, table="t"):
        print(title, flush=True)
        sql.read(f"INSERT INTO {table} SELECT coalesce(max(id), 0) + 1, 0 FROM {table}")
        for name, relation in names.items():
            if not drained(sql, name, 15):
                print("STUCK:", name, status(sql, name))
            compare(name, held(kafka, name), sql.read(f"TABLE {relation}"))

    def restore(number):
        (rig.folder / f"b{number}").mkdir()
        url = f"file://{rig.folder}/b{number}"
        sql.query(f"CREATE BACKUP b{number} WITH (url = '{url}')")
        time.sleep(2), backed_up(sql), cluster.down()
        copy = rig.cluster().up("--nodes", 1, "--no-warm-up", "--restore", url)
        for name in names:
            attempt(copy.session(), f"ALTER SINK {name} RESUME")
        return copy, copy.session()

    sql = cluster.switch_to().up().session()
    print(sql.read("TABLE tidemark.marks"))
    attempt(sql, "ALTER SINK paused RESUME")
    step("upgraded")
    cluster, sql = restore(1)
    step("restored")
    cluster.down()
    sql = cluster.up().session()
    step("restarted")
    cluster, sql = restore(2)
    time.sleep(5)
    cluster, sql = restore(3)
    step("restored twice more", "e")
    attempt(sql, f"BEGIN; DROP SINK plain; {sink(rig, 'plain', 't', key='id', snapshot='false')}; COMMIT")
    sql.refusal("ROLLBACK")
    cluster, sql = restore(4)
    step("restored just after a handover")
    cluster.down()
    sql = cluster.up().session()
    step("restarted")


bar(check)

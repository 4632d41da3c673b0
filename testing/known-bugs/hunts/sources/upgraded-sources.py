#!/usr/bin/env python3
"""Sources of 0.6.0 in each state, after an upgrade and in a restored copy."""
import time
from probes import Probe, Schemas, register
from operatorlib import backed_up
from rig import bar, framed, until

record = lambda *names: {"type": "record", "name": "Bill", "fields": [{"name": n, "type": "long"} for n in names]}


def check(rig):
    rig.start_broker()
    registry, cluster = rig.start_registry(Schemas), rig.cluster().switch_to(rig.release("0.6.0"))
    p = Probe(rig, cluster.up("--nodes", 1, "--shards", 4, "--no-warm-up"), "")
    p.say = print
    p.do("CREATE SCHEMA shop")
    names = dict(plain={}, strict=dict(on_error="stop"), halted=dict(on_error="stop"), doubt={}, pa={}, pb={}, qa={}, qb={}, rest={})
    for n, options in names.items():
        p.source(n, "id int, j jsonb", **options), p.send(n, {"id": 1})
        if n != "rest":
            p.do(f"CREATE MATERIALIZED VIEW {n}_v AS SELECT count(*) FROM {n}")
    p.source("trunc", "id int PRIMARY KEY", envelope="debezium", on_error="stop", on_truncate="ignore"), p.do("CREATE MATERIALIZED VIEW trunc_v AS TABLE trunc")
    register("av", 1, record("id", "amount")), p.source("av", "id bigint, amount bigint", format="avro", registry=registry + "/av", on_error="stop")
    p.do("CREATE MATERIALIZED VIEW av_v AS SELECT count(*), sum(amount) FROM av", "CREATE MATERIALIZED VIEW p_v AS SELECT count(*) FROM pa JOIN pb USING (id)",
         "CREATE MATERIALIZED VIEW q_v AS SELECT count(*) FROM qa JOIN qb USING (id)", "ALTER SOURCE pa PAUSE", "ALTER SOURCE qa PAUSE; ALTER SOURCE qb PAUSE")
    for n in "pa", "qa", "qb":
        p.send(n, {"id": 1})
    p.send("plain", {"id": "x"}), p.send("halted", {"id": "x"}), p.send("doubt", {"j": '{"a": 1}'}), time.sleep(4), p.send("pb", {"id": 1}), time.sleep(1)
    p.do("ALTER SOURCE doubt RENAME TO doubt2", f"CREATE BACKUP b WITH (url = 'file://{rig.folder}/backup')"), backed_up(p.sql)
    p.source("late", "id int"), p.do("CREATE MATERIALIZED VIEW late_v AS SELECT count(*) FROM late"), backed_up(p.sql)
    pin = p.show("SELECT pin_epoch()")[0]
    views = [f"TABLE {n}_v" for n in "plain strict halted doubt p q av late trunc".split()] + ["SELECT * FROM pa_v, pb_v", "SELECT * FROM qa_v, qb_v", "SELECT * FROM qa_v, plain_v"]
    shown = [f"SHOW CREATE SOURCE {n}" for n in "plain strict late av".split()] + ["SELECT name, state, error FROM tidemark.sources WHERE error <> ''"]
    p.show(*views)
    cluster.switch_to()
    print("== restored")
    copy = Probe(rig, rig.cluster().up("--nodes", 1, "--no-warm-up", "--restore", f"file://{rig.folder}/backup", "--paused"), "")
    copy.say = print
    time.sleep(3), copy.show(*views, *shown), copy.cluster.down()
    print("== upgraded")
    p.sql = cluster.up().session()
    until(lambda: isinstance(p.get("TABLE plain_v"), list), 20), p.show(*views, *shown, f"SET read_epoch = {pin}", "TABLE p_v", "TABLE halted_v", "RESET read_epoch")
    for n in "plain", "late", "strict":
        p.send(n, {"id": "x"}), p.send(n, {"id": 2})
    p.send("trunc", {"op": "t"}), p.send("trunc", {"op": "c", "after": {"id": 5}}, "5")
    register("av", 2, record("id", "total")), p.send("av", framed(2, record("id", "total"), dict(id=1, total=1)))
    p.follow(p.stop("doubt2")), p.show("ALTER SOURCE halted RESUME WITH (reject = '0:1')", "ALTER SOURCE pa RESUME", "ALTER SOURCE qa RESUME", "TABLE q_v", "ALTER SOURCE qb RESUME"), time.sleep(3)
    p.show(*views, shown[-1], "ALTER SOURCE plain SET (on_error = '', missing_fields = '')", "SHOW CREATE SOURCE plain", "CREATE MATERIALIZED VIEW again AS SELECT count(*) FROM plain", "TABLE again")
    p.source("moved", "id int, j jsonb", topic="plain"), p.show("CREATE OR REPLACE MATERIALIZED VIEW plain_v AS SELECT count(*) FROM moved", "TABLE plain_v")
    p.sql = cluster.switch_to().up().session()
    time.sleep(2), p.show("SHOW CREATE SOURCE plain", "SHOW CREATE SOURCE moved", "TABLE strict_v")


bar(check)

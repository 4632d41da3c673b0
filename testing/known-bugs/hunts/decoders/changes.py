#!/usr/bin/env python3
"""Written events of Debezium's: bare rows, snapshots and shared keys. With UPGRADE=1, 0.6.0 reads the first half of each. PYTHONPATH as for inner-names.py."""
import itertools, os, struct, time
from probes import Probe
from rig import bar

CLOCK, TRIALS = itertools.count(1000), {}


def whole(op, key, n, lsn, tx=None, snapshot="false", **more):
    source = {"connector": "postgresql", "name": "s", "db": "shop", "table": "t", "ts_ms": lsn, "lsn": lsn, "txId": tx or lsn, "snapshot": snapshot, **more}
    return key, {"op": op, "after": None if op == "d" else {"id": key, "n": n}, "source": source, "ts_ms": next(CLOCK)}


def flat(op, key, lsn, snapshot="false", **row):
    return key, {"id": key, **row, "__op": op, "__lsn": lsn, "__txId": lsn, "__source_ts_ms": lsn, "__ts_ms": next(CLOCK), "__source_snapshot": snapshot}


def snapshot(keys, lsn, **more):
    return [whole("r", k, k, lsn, snapshot="last" if k == keys[-1] else "true", **more) for k in keys]


def trial(name, columns, first, second, envelope="debezium"):
    TRIALS[name] = "id int" + " PRIMARY KEY" * bool(envelope) + ", " + columns, first, second, {"envelope": envelope} if envelope else {}


shift = [whole("d", 1, 0, 301, 300), (1, None), whole("c", 2, 1, 301, 300), whole("d", 2, 0, 302, 300), (2, None), whole("c", 3, 2, 302, 300)]
trial("other_database", "n int", snapshot([1, 2, 3], 100), snapshot([2, 3], 200, db="shop_restored"))
trial("same_database", "n int", snapshot([1, 2, 3], 100), snapshot([2, 3], 200))
trial("shift_withheld", "n int", snapshot([1, 2, 5, 6], 100), snapshot([5, 6], 200) + shift)
trial("shift_unseen", "n int", snapshot([5, 6], 100), shift)
trial("shift_then_tombstone", "n int", snapshot([1, 2], 100), shift + snapshot([2, 3, 4], 400) + snapshot([3, 4], 500) + [(2, None)])
trial("shift_gone", "n int", snapshot([1, 2], 100), shift + snapshot([3, 4], 500) + [(2, None)])
trial("reinserted", "n int", snapshot([1, 2, 3], 100), snapshot([2, 3], 200) + [whole("c", 1, 9, 301, 300), whole("d", 1, 0, 302, 300), (1, None)])
trial("truncated_unseen", "n int", snapshot([1, 2], 100), [whole("c", 1, 9, 301), whole("d", 1, 0, 402), (1, None)])
trial("snapshot_ahead", "n int", snapshot([1, 2], 400), [whole("c", 1, 7, 301, 300), whole("d", 1, 0, 302, 300), (1, None), whole("c", 1, 1, 303, 300), whole("d", 1, 0, 501), (1, None)])
trial("snapshot_ahead2", "n int", snapshot([1, 2], 400), [whole("c", 1, 7, 301, 300), whole("d", 1, 0, 302, 300), (1, None), whole("c", 1, 1, 303, 300), whole("u", 1, 5, 501)])
trial("shards", "n int", [flat("r", 1, 100, "first", n=1), flat("r", 2, 100, "last", n=2)], [flat("r", 11, 900, "first", n=1), flat("r", 12, 900, "last", n=2)], "upsert")
for envelope in "upsert", None:
    tag = envelope or "append"
    trial(f"floats_{tag}", "f float8, d numeric", [flat("c", 1, 1, f=1.5, d=1)], [flat("c", 2, 2, f="NaN"), flat("c", 3, 3, f="Infinity"), flat("c", 4, 4, f="-Infinity")], envelope)
    trial(f"digits_{tag}", "d numeric", [flat("c", 1, 1, d="1200")], [flat("c", 2, 2, d="1300")], envelope)
    trial(f"spans_{tag}", "i interval, a interval[], j jsonb, t text, b boolean, day date", [flat("c", 1, 1, i="P0Y0M0DT0H15M0S")],
          [flat("c", 2, 2, i=-900000000, a=[1000000, None], j={"i": 5}, t=7, b=True, day="2027-01-01"), flat("c", 3, 3, I=1, t={"x": 1}), flat("c", 4, 4, i=1.5e6)], envelope)
    trial(f"signs_{tag}", "i interval", [flat("c", 1, 1)], [(2, {"id": 2, "i": 900000000, "__deleted": "false"}), (3, {"id": 3, "i": 900000000, "__table": "t", "__source_ts_ms": 1})], envelope)
    trial(f"headed_{tag}", "i interval, d numeric", [flat("c", 1, 1)], [(2, struct.pack(">bi", 0, 1) + b'{"id":2,"i":900000000,"__op":"c","__lsn":2,"__source_ts_ms":2}'),
          (3, {"schema": None, "payload": flat("c", 3, 3, i=900000000)[1]})], envelope)
    trial(f"base64_{tag}", "d numeric, a numeric[]", [flat("c", 1, 1)], [flat("c", 2, 2, d={"scale": 2, "value": "BLA="}), flat("c", 3, 3, a=["1200"])], envelope)


def check(rig):
    rig.start_broker()
    cluster = rig.cluster()
    os.environ.get("UPGRADE") and cluster.switch_to(rig.release("0.6.0"))
    p = Probe(rig, cluster.up("--nodes", 1, "--shards", 2, "--no-warm-up"), "")
    p.say = lambda *words: words[-1] != [] and print(*words, flush=True)

    def send(name, events):
        for key, event in events:
            p.send(name, event, {"id": key}), time.sleep(0.003)

    for name, (columns, first, _, options) in TRIALS.items():
        p.source(name, columns, on_default_value="accept", **options), send(name, first), p.do(f"CREATE MATERIALIZED VIEW {name}_v AS TABLE {name}")
    if os.environ.get("UPGRADE"):
        p.sql = cluster.switch_to().up().session()
    [send(name, trial[2]) for name, trial in TRIALS.items()], time.sleep(6)
    for name in TRIALS:
        print("==", name)
        if error := p.stop(name, 0):
            p.follow(error, name=name), p.stop(name, 0)
        p.show(f"TABLE {name}_v")
        if "append" in name:
            p.do(f"CREATE MATERIALIZED VIEW {name}_w AS TABLE {name}"), p.show(f"TABLE {name}_w")


bar(check)

#!/usr/bin/env python3
"""Upsert sources read a renamed field as NULL, in 0.6.0 or after the upgrade, and then get their first alias. Each must be marked. PYTHONPATH as for inner-names.py."""
import time
from decoderlib import record
from probes import FAULTS, SUBJECTS, Probe, Schemas, register
from rig import bar, framed

OLD, NEW = record("Bill", x="long", amount="long"), record("Bill", x="long", total="long")
NAMES = [f"{when}_{how}" for when in ("old", "new") for how in ("plain", "unlisted", "deleted", "forbidden", "defaulted", "paused")]


def check(rig):
    rig.start_broker()
    registry, cluster = rig.start_registry(Schemas), rig.cluster().switch_to(rig.release("0.6.0"))
    p = Probe(rig, cluster.up("--nodes", 1, "--shards", 2, "--no-warm-up"), "")
    p.say = print

    def read(when, **options):
        for n in (n for n in NAMES if n.startswith(when)):
            register(n, 1, OLD), register(n, 2, NEW)
            "unlisted" in n and SUBJECTS.update({n: [1]})
            p.source(n, "id int PRIMARY KEY, x int, amount int" + " DEFAULT 0" * ("defaulted" in n), format="avro", registry=f"{registry}/{n}", envelope="upsert", **options)
            p.send(n, framed(1, OLD, dict(x=0, amount=1)), "1"), p.send(n, framed(2, NEW, dict(x=0, total=10)), "2"), p.do(f"CREATE INDEX ON {n} (x)")

    read("old")
    p.sql = cluster.switch_to().up().session()
    read("new", missing_fields="amount")
    cluster.down()
    p.sql = cluster.up().session()
    for n in NAMES:
        "deleted" in n and SUBJECTS.update({n: [1]})
        "forbidden" in n and FAULTS.update({n: 403})
        "paused" in n and p.do(f"ALTER SOURCE {n} PAUSE")
        p.do(f"ALTER SOURCE {n} SET (aliases = 'amount = total')")
    time.sleep(10), p.show(*(f"TABLE {n}" for n in NAMES))


bar(check)

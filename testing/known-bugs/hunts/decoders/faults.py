#!/usr/bin/env python3
"""Three nodes are killed in turn while a second snapshot is swept and an inner field is renamed. Then the errors' advice is followed."""
import json, os, re, signal, time
from decoderlib import SUBJECTS, Subjects, record, snapshot
from rig import SqlError, bar, batch, framed, until

ROWS = 60000


def check(rig):
    rig.start_broker()
    registry, cluster, kafka = rig.start_registry(Subjects), rig.cluster().up("--shards", 8, "--no-warm-up"), rig.producer()
    kafka.create("stock", 3), kafka.create("bills", 3)

    def ask(text):
        try:
            return cluster.session().read(text, 40)
        except SqlError as error:
            return str(error)

    def send(events):
        for at in range(0, len(events), 3000):
            for p in range(3):
                some = [(b"%d" % k, v and json.dumps(v).encode()) for k, v in events[at:at + 3000] if k % 3 == p]
                some and kafka.append("stock", batch(some), p)

    def bills(field):
        SUBJECTS.setdefault("bills", []).append(schema := record("Bill", price=record("Money", **{field: "long"})))
        [kafka.append("bills", batch([(None, framed(len(SUBJECTS["bills"]), schema, {"price": {field: 1}}))] * 1000), p) for p in range(3)]

    def kill(node):
        os.kill(cluster.nodes[node]["pid"], signal.SIGKILL)

    send(snapshot(range(ROWS), 100)), bills("cents")
    options = dict(envelope="debezium", on_default_value="accept")
    for text in (rig.source("stock", "id int PRIMARY KEY, n int", **options), rig.source("bills", "price jsonb", format="avro", registry=registry + "/bills"),
                 "CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM stock", "CREATE MATERIALIZED VIEW billed AS SELECT sum((price ->> 'cents')::int) FROM bills"):
        print(ask(text))
    gone, start = range(7, ROWS, 500), time.strftime("%F %T+00", time.gmtime(time.time() + 1))
    time.sleep(1.5), send(snapshot([k for k in range(ROWS) if k not in gone], 200)), bills("amount"), kill(1), time.sleep(12)
    print(ask("TABLE total"), ask("TABLE billed"), flush=True)
    kill(0), kill(2), cluster.down(), cluster.up(), time.sleep(5)
    print("deleted keys that are served:", [k for k in gone if not str(ask(f"SELECT n FROM stock WHERE id = {k}")).startswith("55000")])
    print(error := until(lambda: cluster.session().complaint("bills"), 20))
    print(ask("CREATE OR REPLACE MATERIALIZED VIEW billed AS SELECT sum(coalesce(price ->> 'cents', price ->> 'amount')::int) FROM bills"), ask(re.search("run (ALTER .* RESUME)", error)[1]))
    print(ask(rig.source("anew", "id int PRIMARY KEY, n int", topic="stock", start_at=start, **options)), ask("CREATE MATERIALIZED VIEW fresh AS SELECT sum(n) FROM anew"))
    send([(k, None) for k in gone[1:]]), kill(2), time.sleep(10), print(ask("TABLE fresh"), ask("TABLE total")), send([(gone[0], None)]), time.sleep(4)
    return f"total is {ask('TABLE total')} for {ROWS - len(gone)}, and billed is {ask('TABLE billed')} for 6000"


bar(check)

"""A team cuts another's totals off from a source, which it may not do in one statement, by two replacements in one transaction.

Steps: bob sums a plain view of ann's over `sales` and `returns`, and Kafka loses the sales. In one transaction ann points her view at a
third source, and then at `returns` alone. Then she tries to go back.
Right: 42501, and bob's total stays. "Only its owner may discard a view's history, or cut it off from a source" (docs/security.md).
CONTROL=1 leaves the first replacement out.
"""
from rig import Short, bar, until
from wirelib import CONTROL, Wire, start

BOTH = "CREATE OR REPLACE VIEW p AS SELECT v FROM sales UNION ALL SELECT v FROM returns"


def check(rig):
    rig.start_broker()
    cluster, _ = start(rig, "CREATE USER ann", "CREATE USER bob", "CREATE SCHEMA AUTHORIZATION ann", "CREATE SCHEMA AUTHORIZATION bob", "GRANT pg_create_source TO ann")
    kafka, ann, bob = rig.producer(), Wire(cluster.port, "ann"), Wire(cluster.port, "bob")
    for topic in "sales", "returns", "third":
        kafka.create(topic), ann.query(rig.source(topic, "v int"))
    kafka.send("sales", None, b'{"v": 100}'), kafka.send("returns", None, b'{"v": -1}')
    ann.query(f"{BOTH}; GRANT USAGE ON SCHEMA ann TO bob; GRANT SELECT ON p TO bob")
    bob.query("CREATE MATERIALIZED VIEW total AS SELECT sum(v) FROM ann.p")
    if not until(lambda: bob.read("SELECT * FROM total") == ["99"], 30):
        raise OSError("the events were not counted")
    kafka.delete_before("sales", 1)
    away = ann.outcome("CREATE OR REPLACE VIEW p AS SELECT v FROM third; " * (not CONTROL) + "CREATE OR REPLACE VIEW p AS SELECT v FROM returns")
    back = ann.outcome(BOTH)
    if (total := bob.read("SELECT * FROM total")) != ["99"]:
        raise Short(f"ann got {away or 'ok'}, and bob's total of 99 is {total}; going back gave {str(back)[:130]}")
    return f"ann got {away}"


bar(check)

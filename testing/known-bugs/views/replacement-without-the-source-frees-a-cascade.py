"""A team destroys another's totals, which it may neither discard nor drop, by first pointing its own view at a table.

Steps: bob sums a plain view of ann's over a source, and Kafka loses the events. ann replaces that view by one of an empty table, without
history = 'discard', and drops it with CASCADE in the same transaction. For a second view she only replaces it, and then goes back.
Right: bob's totals stay, or can be had again. "Only its owner may discard a view's history" (docs/security.md), and "a replacement must
count the same events as the old version" (docs/changing-views.md). CONTROL=1 leaves the replacements by the table out.
"""
from rig import Short, bar, parts, until
from wirelib import CONTROL, Wire, start


def check(rig):
    rig.start_broker()
    cluster, _ = start(rig, "CREATE USER ann", "CREATE USER bob", "CREATE SCHEMA AUTHORIZATION ann", "CREATE SCHEMA AUTHORIZATION bob", "GRANT pg_create_source TO ann")
    kafka, ann, bob = rig.producer(), Wire(cluster.port, "ann"), Wire(cluster.port, "bob")
    kafka.create("sales"), kafka.send("sales", None, b'{"v": 5}'), kafka.send("sales", None, b'{"v": 7}')
    ann.query(rig.source("sales", "v int")), ann.query("CREATE TABLE stub (v int); GRANT USAGE ON SCHEMA ann TO bob")
    for view in "pq":
        ann.query(f"CREATE VIEW {view} AS SELECT v FROM sales; GRANT SELECT ON {view} TO bob")
        bob.query(f"CREATE MATERIALIZED VIEW total_{view} AS SELECT sum(v) FROM ann.{view}")
        if not until(lambda: bob.read(f"SELECT * FROM total_{view}") == ["12"], 30):
            raise OSError("the events were not counted")
    kafka.delete_before("sales", 2)
    away = lambda view: "" if CONTROL else f"CREATE OR REPLACE VIEW {view} AS SELECT v FROM stub;"

    def survives(view, *statements):
        answers = [ann.outcome(statement) or "ok" for statement in statements if statement]
        if (total := bob.outcome(f"SELECT * FROM total_{view}")) != ["12"]:
            raise Short(f"ann got {[str(answer)[:60] for answer in answers]}, and bob's total of 12 is {total}")
        return answers

    return parts({"drop": lambda: survives("p", away("p") + "DROP VIEW p CASCADE"),
                  "there and back": lambda: survives("q", away("q"), "CREATE OR REPLACE VIEW q AS SELECT v FROM sales")})


bar(check)

"""A transaction hands a topic over as the manual says, and replaces the sink's view too. The rows that this changes are never sent.

Steps: a view gets another filter and a further column. A sink keeps its columns, so the transaction drops it and creates it again without a snapshot.
Right: the topic adds up to the view (P112, P115), or the transaction is refused. CONTROL=1 commits the replacement first, by itself.
"""
import json
from operatorlib import CONTROL, refused, small
from rig import Short, bar
from sinklib import drained, records, sink, status, upserted


def check(rig):
    rig.start_broker()
    sql, kafka = small(rig).session(), rig.producer()
    kafka.create("prices_out")
    sql.query("CREATE TABLE items (id int PRIMARY KEY, net int)")
    sql.query("INSERT INTO items SELECT i, 100 FROM generate_series(1, 4) i")
    sql.query("CREATE MATERIALIZED VIEW prices AS SELECT id, net AS price FROM items WHERE id < 4")
    sql.query(sink(rig, "prices_out", "prices", key="id"))
    drained(sql, "prices_out")
    replace = "CREATE OR REPLACE MATERIALIZED VIEW prices AS SELECT id, net * 2 AS price, net FROM items WHERE id > 1"
    CONTROL and sql.query(replace)
    if error := refused(sql, f"BEGIN; DROP SINK prices_out; {'' if CONTROL else replace}; {sink(rig, 'prices_out', 'prices', key='id', snapshot='false')}; COMMIT"):
        return f"refused: {error}"
    drained(sql, "prices_out")
    topic = sorted("{id} | {price}".format(**json.loads(value)) for value in upserted(records(kafka, "prices_out")).values())
    rows = sql.read("SELECT id, price FROM prices ORDER BY id")
    if topic != rows:
        raise Short(f"the view has {rows}, and the topic {topic}; the sink shows {status(sql, 'prices_out')}")
    return f"both have {rows}"


bar(check)

"""The manual's transaction widens a column, which brings back rows that a view had skipped. Its sink never sends them.

Steps: a view with on_error = 'skip' leaves out an order whose `price * units` overflows. Then `price` is widened under its sink.
Right: the topic adds up to the view (P112, P115), or the transaction is refused. CONTROL=1 has no overflow.
"""
import json
from operatorlib import CONTROL, refused, small
from rig import Short, bar
from sinklib import drained, records, sink, status


def check(rig):
    rig.start_broker()
    sql, kafka = small(rig).session(), rig.producer()
    kafka.create("orders"), kafka.create("ledger")
    sql.query(rig.source("orders", "id int, price int, units int"))
    sql.query("CREATE MATERIALIZED VIEW totals WITH (on_error = 'skip') AS SELECT id, price * units AS total FROM orders")
    sql.query(sink(rig, "ledger", "totals", envelope="append"))
    for number, units in enumerate((1, 2 if CONTROL else 100000, 3)):
        kafka.send("orders", None, json.dumps({"id": number, "price": 100000, "units": units}).encode())
    sql.query("SELECT wait_for_offset('orders', 0, 2)"), drained(sql, "ledger")
    again = sink(rig, "ledger", "totals", envelope="append", snapshot="false")
    if error := refused(sql, f"BEGIN; DROP SINK ledger; ALTER SOURCE orders ALTER COLUMN price TYPE bigint; {again}; COMMIT"):
        return f"refused: {error}"
    drained(sql, "ledger")
    topic = sorted("{id} | {total}".format(**json.loads(value)) for _, _, value in records(kafka, "ledger"))
    rows = sql.read("SELECT * FROM totals ORDER BY id")
    if topic != rows:
        raise Short(f"the view has {rows}, and the topic {topic}; the sink shows {status(sql, 'ledger')}")
    return f"both have {rows}"


bar(check)

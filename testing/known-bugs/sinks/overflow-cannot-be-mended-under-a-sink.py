"""A view fails for an overflow. Widening the column mends that, but no statement does so and keeps the sink's topic.

Steps: `price * units` overflows. The manual's transaction widens `price`. After each refusal, its advice is followed.
Right: the column is widened, and the topic adds up to the view. CONTROL=1 widens it before the overflow.
"""
import json, re, time
from operatorlib import CONTROL, small
from rig import Short, bar, until
from sinklib import drained, records, sink, status, upserted


def check(rig):
    rig.start_broker()
    sql, kafka = small(rig).session(), rig.producer()
    kafka.create("orders"), kafka.create("out")
    sql.query(rig.source("orders", "id int, price int, units int"))
    sql.query("CREATE MATERIALIZED VIEW largest AS SELECT id, max(price * units) AS total FROM orders GROUP BY id")
    sql.query(sink(rig, "out", "largest", key="id"))
    kafka.send("orders", None, b'{"id": 1, "price": 5, "units": 1}')
    sql.query("SELECT wait_for_offset('orders', 0, 0)"), drained(sql, "out")

    def overflow():
        kafka.send("orders", None, b'{"id": 2, "price": 100000, "units": 100000}')
        kafka.send("orders", None, b'{"id": 3, "price": 7, "units": 1}')
        time.sleep(3)

    CONTROL or (overflow(), until(lambda: status(sql, "out").startswith("waiting"), 20))
    errors = []
    while error := sql.refusal(f"BEGIN; DROP SINK out; ALTER SOURCE orders ALTER COLUMN price TYPE bigint; {sink(rig, 'out', 'largest', key='id', snapshot='false')}; COMMIT"):
        sql.query("ROLLBACK"), errors.append(str(error))
        advice = re.search(r"run (ALTER SINK \S+ PAUSE)", str(error))
        if not advice or len(errors) > 2:
            raise Short(f"{errors}; the widening alone gets {sql.refusal('ALTER SOURCE orders ALTER COLUMN price TYPE bigint')}; the sink shows {status(sql, 'out')}")
        sql.query(advice[1])
    CONTROL and overflow()
    sql.query("SELECT wait_for_offset('orders', 0, 2)"), drained(sql, "out")
    topic = sorted("{id} | {total}".format(**json.loads(value)) for value in upserted(records(kafka, "out")).values())
    if topic != sql.read("SELECT * FROM largest ORDER BY id"):
        raise Short(f"the topic has only {topic}")
    return f"both have {topic}"


bar(check)

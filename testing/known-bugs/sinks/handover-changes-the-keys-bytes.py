"""A topic is handed over to a sink whose keys have other bytes, so its deletes miss the old records.

Steps: the manual's transaction widens the key column under a sink in Avro, which gives the key's schema another id. Or it adds a column to `key`. Then a row is deleted.
Right: the topic adds up to the relation (P112, P197), or the transaction is refused, or the sink stops. CONTROL=1 widens another column, and keeps `key`.
"""
import json
from operatorlib import CONTROL, refused, small
from rig import Registry, Short, bar, parts
from sinklib import drained, records, sink, status, upserted


class Registering(Registry):
    ids = {}

    def do_POST(self):
        schema = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["schema"]
        self.ids.setdefault(schema, len(self.ids) + 1)
        self.answer = lambda *_: (200, {"id": self.ids[schema]})
        self.do_GET()


def check(rig):
    rig.start_broker()
    sql, kafka, registry = small(rig).session(), rig.producer(), rig.start_registry(Registering) + "/own"

    def hand_over(name, column, old, new):
        out = name + "_out"
        kafka.create(name), kafka.create(out)
        sql.query(rig.source(name, "id int PRIMARY KEY, amount int", envelope="upsert"))
        sql.query(sink(rig, out, name, **old))
        kafka.send(name, b'{"id": 1}', b'{"id": 1, "amount": 5}')
        sql.query(f"SELECT wait_for_offset('{name}', 0, 0)"), drained(sql, out)
        if error := refused(sql, f"BEGIN; DROP SINK {out}; ALTER SOURCE {name} ALTER COLUMN {column} TYPE bigint; {sink(rig, out, name, snapshot='false', **new)}; COMMIT"):
            sql.query("ROLLBACK")
            return f"refused: {error}"
        kafka.send(name, b'{"id": 1}', None)
        sql.query(f"SELECT wait_for_offset('{name}', 0, 1)"), drained(sql, out)
        found, state = records(kafka, out), status(sql, out)
        if upserted(found) and not state.startswith("stopped"):
            raise Short(f"the only row was deleted, but the topic has {[record[1:] for record in found]}; the sink shows {state}")
        return f"{len(found)} records, and the sink shows {state}"

    avro = {"key": "id", "format": "avro", "registry": registry}
    return parts({"avro": lambda: hand_over("orders", "amount" if CONTROL else "id", avro, avro),
                  "key": lambda: hand_over("bills", "amount", {"key": "id"}, {"key": "id" if CONTROL else "id, amount"})})


bar(check)

"""What the scripts on changed schemas and on Debezium's snapshots share."""
import itertools, json, os, re, time
from rig import Registry, Short, SqlError, framed, until

CONTROL = bool(os.environ.get("CONTROL"))
SUBJECTS, CLOCK = {}, itertools.count(1000)


def record(name, **fields):
    return {"type": "record", "name": name, "fields": [{"name": n, "type": t} for n, t in fields.items()]}


def change(op, key, lsn, transaction=None, snapshot="false", db="shop"):
    source = {"connector": "postgresql", "name": "s", "db": db, "table": "t", "ts_ms": lsn, "lsn": lsn, "txId": transaction or lsn, "snapshot": snapshot}
    return key, {"op": op, "after": None if op == "d" else {"id": key, "n": 1}, "source": source, "ts_ms": next(CLOCK)}


def snapshot(keys, lsn, **more):
    return [change("r", key, lsn, snapshot="last" if key == keys[-1] else "true", **more) for key in keys]


class Subjects(Registry):
    """Each tag has one subject of values, whose ids are its versions."""

    def answer(self, tag, path):
        path, known = path.partition("?")[0], SUBJECTS[tag]
        if found := re.fullmatch(r"(?:/schemas/ids|/subjects/[^/]+-value/versions)/(\d+|latest)", path):
            number = len(known) if found[1] == "latest" else int(found[1])
            return (200, {"id": number, "version": number, "schema": json.dumps(known[number - 1])}) if number <= len(known) else (404, {"error_code": 40402})
        if path.endswith("-value/versions"):
            return 200, list(range(1, len(known) + 1))
        return (200, ["."]) if path == "/contexts" else (200, ["AVRO"]) if path == "/schemas/types" else (404, {"error_code": 40401})


class Bench:
    """One node, a broker and a registry. Each source NAME has one view, NAME_view."""

    def __init__(self, rig, registry=Subjects):
        rig.start_broker()
        self.rig, self.registry = rig, rig.start_registry(registry)
        self.sql, self.kafka = rig.cluster().up("--nodes", 1, "--shards", 2, "--no-warm-up").session(), rig.producer()

    def send(self, name, *events):
        """Takes pairs of a key and a value, and gives each a later time."""
        self.kafka.create(name)
        for key, value in events:
            self.kafka.send(name, str(key).encode(), json.dumps(value).encode() if isinstance(value, dict) else value), time.sleep(0.005)

    def send_avro(self, name, schema, value):
        SUBJECTS.setdefault(name, []).append(schema)
        self.send(name, (len(SUBJECTS[name]), framed(len(SUBJECTS[name]), schema, value)))

    def create(self, name, columns, view, **options):
        more = {"format": "avro", "registry": f"{self.registry}/{name}"} if name in SUBJECTS else {}
        self.sql.query(self.rig.source(name, columns, **options, **more))
        self.sql.query(f"CREATE MATERIALIZED VIEW {name}_view AS {view}")

    def stop(self, name):
        return until(lambda: self.sql.complaint(name), 6)

    def answer(self, name):
        """Returns the view's rows or its error, once the source has had time to read."""
        time.sleep(4)
        try:
            return sorted(self.sql.read(f"TABLE {name}_view"))
        except SqlError as error:
            return str(error)

    def stops_or_gives(self, name, right):
        if not (seen := self.stop(name)) and (seen := self.answer(name)) != right:
            raise Short(f"the view has {seen} instead of {right}, and the source runs")
        return seen

"""A node with Avro sources, and a stand-in for a registry whose subjects gain versions."""
import json, re

from rig import Registry, SqlError, framed

SCHEMAS, SUBJECTS = [], {}


class Subjects(Registry):
    def answer(self, tag, path):
        path = path.partition("?")[0]
        if found := re.fullmatch(r"/schemas/ids/(\d+)", path):
            return 200, {"schema": json.dumps(SCHEMAS[int(found[1]) - 1])}
        if (found := re.fullmatch(r"/subjects/(.*)-value/versions/?(\d+|latest)?", path)) and (ids := SUBJECTS.get(found[1])):
            if not found[2]:
                return 200, list(range(1, len(ids) + 1))
            version = len(ids) if found[2] == "latest" else int(found[2])
            return 200, {"id": ids[version - 1], "version": version, "schema": json.dumps(SCHEMAS[ids[version - 1] - 1])}
        return (200, ["."]) if path == "/contexts" else (200, ["AVRO"]) if path == "/schemas/types" else (404, {"error_code": 40401})


def register(topic, *fields):
    """A field is a long, written as NAME or NAME<ALIAS."""
    SCHEMAS.append({"type": "record", "name": "Sale", "doc": topic, "fields": [
        {"name": name, "type": "long", "default": 0, "aliases": aliases} for name, *aliases in (f.split("<") for f in fields)]})
    SUBJECTS.setdefault(topic, []).append(len(SCHEMAS))
    return len(SCHEMAS)


class World:
    def __init__(self, rig):
        rig.start_broker()
        self.rig, self.registry, self.cluster = rig, rig.start_registry(Subjects) + "/r", rig.cluster().up("--nodes", 1)
        self.sql, self.kafka = self.cluster.session(), rig.producer()

    def source(self, name, topic=None, columns="id bigint, cents bigint", **options):
        self.kafka.create(topic or name)
        self.sql.query(self.rig.source(name, columns, topic=topic or name, format="avro", registry=self.registry, **options))

    def send(self, topic, schema, reader=None, **row):
        offset = self.kafka.send(topic, None, framed(schema, SCHEMAS[schema - 1], row))
        if reader != "":
            self.sql.read(f"SELECT wait_for_offset('{reader or topic}', 0, {offset})")

    def ask(self, query):
        try:
            return self.sql.read(query)
        except SqlError as error:
            return str(error)[:150]

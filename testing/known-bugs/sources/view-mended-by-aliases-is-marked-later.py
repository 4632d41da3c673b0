#!/usr/bin/env python3
"""A user mends a missing column with `aliases`, and builds a right view. When the rename is registered later, that view stops with 55000.

Right (sources.md): only "a view that has counted them without the column" is marked. known-issues.md advises `aliases` for F3.
CONTROL=1 sets the option before any event is read.
"""
import json, os, re, time

from rig import Registry, Short, SqlError, bar, framed

CONTROL = bool(os.environ.get("CONTROL"))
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


def check(rig):
    world = World(rig)
    first = register("sales", "id", "amount")
    world.source("sales", **({"aliases": "cents = amount"} if CONTROL else {}))
    world.sql.query("CREATE MATERIALIZED VIEW attempt AS SELECT sum(cents) FROM sales")
    world.send("sales", first, id=1, amount=100)
    world.sql.query("DROP MATERIALIZED VIEW attempt")
    world.sql.query("ALTER SOURCE sales SET (aliases = 'cents = amount')")
    world.sql.query("CREATE MATERIALIZED VIEW mended AS SELECT sum(cents) FROM sales")
    before = world.ask("TABLE mended")
    time.sleep(5)
    register("sales", "id", "cents<amount")
    time.sleep(8)
    if (after := world.ask("TABLE mended")) != ["100"]:
        raise Short(f"the view gave {before}, which is right, and now gives {after}")
    return before, after


bar(check)

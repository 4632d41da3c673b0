#!/usr/bin/env python3
"""Backfills and live reads of archived Avro, while the registry words its schemas anew or the store is away. An argument picks probes by name."""
import json, os, re

from historylib import await_archive, s3_options, start_minio
from probelib import run
from rig import Registry, bar, framed

V = "CREATE MATERIALIZED VIEW @_v AS SELECT count(*) AS n, sum(id) AS total FROM @"
NEW = "CREATE MATERIALIZED VIEW @_new AS SELECT count(*) AS n, max(id) FROM @"
ONE = {"type": "record", "name": "Order", "fields": [{"name": "id", "type": "long"}]}
TWO = {**ONE, "fields": [*ONE["fields"], {"name": "note", "type": "string", "default": ""}]}


class Subjects(Registry):
    """Each tag has one subject, whose versions are numbered as its ids."""

    def answer(self, tag, path):
        numbers = sorted(number for own, number in self.schemas if own == tag)
        if not (found := re.match(rf"/subjects/{tag}-value/versions/?(\w*)", path)):
            return (404, {"error_code": 40401}) if path.startswith("/subjects/") else super().answer(tag, path)
        number = numbers[-1] if found[1] in ("", "latest") else int(found[1])
        return 200, {"subject": f"{tag}-value", "version": number, "id": number, "schema": json.dumps(self.schemas[tag, number])} if found[1] else numbers


def begin(p, **options):
    p.log = p.rig.producer()
    p.log.create(p.name)
    p(p.rig.source(p.name, "id bigint", format="avro", registry=f"{p.rig.registry}/{p.name}", **options or {"archive": f"file://{p.lake}"}), V)
    send(p, 1, ONE), await_archive(p.sql, p.name, [1])


def send(p, number, schema):
    Registry.schemas[p.name, number] = schema
    p.log.send(p.name, None, framed(number, schema, {"id": number, "note": ""}))


def reworded(p):
    begin(p)
    Registry.schemas[p.name, 1] = json.loads(json.dumps(ONE, sort_keys=True))
    p("ALTER SOURCE @ SET (registry = '" + p.rig.registry + "/" + p.name + "/')", NEW, "TABLE @_v", "SELECT * FROM tidemark.builds"), p.look(wait=0)


def reworded_unarchived(p):
    begin(p)
    Registry.schemas[p.name, 1] = json.loads(json.dumps(ONE, sort_keys=True))
    p(f"ALTER SOURCE @ SET (registry = '{p.rig.registry}/{p.name}/', archive = '')", NEW, "TABLE @_new")


def store_away(p):
    port, minio = start_minio(p.rig, "history")
    begin(p, archive="s3://history/a", **s3_options(port, "archive_")), p(NEW), minio.kill(), send(p, 2, TWO), p.look("TABLE @_v", "TABLE @_new")
    p("ALTER SOURCE @ ADD COLUMN note text", "TABLE @_v", "ALTER SOURCE @ PAUSE", "ALTER SOURCE @ RESUME"), send(p, 2, TWO), p.look("TABLE @_v", NEW.replace("@_new", "@_third"))


def folder_away(p):
    begin(p), os.rename(p.lake, f"{p.lake}-away"), send(p, 2, TWO), p.look("TABLE @_v", NEW, "TABLE @_new")


def check(rig):
    rig.start_broker()
    rig.registry = rig.start_registry(Subjects)
    run(rig, rig.cluster().up("--nodes", 1), [reworded, reworded_unarchived, store_away, folder_away])


bar(check)

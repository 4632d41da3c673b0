#!/usr/bin/env python3
"""Under release 0.4.0, one source reads a large float into a float8, and another a small one. The cluster is then upgraded.

Right: the first view has the exact value, as a new one does, or gives 55000. The second is served.
CONTROL=1 starts with this release.
"""
import os
import struct
import time

from rig import Registry, Short, bar

SCALE = {"type": "record", "name": "Scale", "fields": [{"name": "weight", "type": "float"}]}
WEIGHTS = {"large": 1099511758848, "small": 1.5}


class OneVersion(Registry):
    schemas = {("r", 1): SCALE}

    def answer(self, tag, path):
        path = path.partition("?")[0]
        if path.endswith("-value/versions"):
            return 200, [1]
        if "-value/versions/" in path:
            return 200, {"id": 1, "version": 1, **super().answer(tag, "/schemas/ids/1")[1]}
        return super().answer(tag, path)


def check(rig):
    rig.start_broker()
    registry, options = rig.start_registry(OneVersion) + "/r", ("--nodes", 1, "--shards", 8)
    cluster = rig.cluster().switch_to(None if os.environ.get("CONTROL") else rig.release("0.4.0")).up(*options)
    sql, kafka = cluster.session(), rig.producer()
    for name, weight in WEIGHTS.items():
        kafka.create(name)
        sql.query(rig.source(name, "weight float8", format="avro", registry=registry))
        sql.query(f"CREATE MATERIALIZED VIEW all_{name} AS SELECT sum(weight) FROM {name}")
        kafka.send(name, None, struct.pack(">bi", 0, 1) + struct.pack("<f", weight))
        sql.read(f"SELECT wait_for_offset('{name}', 0, 0)")

    sql = cluster.switch_to().up(*options).session()
    time.sleep(8)
    if error := sql.refusal("TABLE all_small"):
        raise Short(f"the view that is right gives {error}")
    if not sql.refusal("TABLE all_large") and float(got := sql.read("TABLE all_large")[0]) != WEIGHTS["large"]:
        raise Short(f"the view has {got} of {WEIGHTS['large']}, unmarked")
    return "the views are right or marked"


bar(check)

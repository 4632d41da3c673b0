#!/usr/bin/env python3
"""A column that an earlier release added to an upsert source keeps its default where the record had a value.

Steps: in release 0.2.0, a source reads a seller with "blocked": true, and then gains that column. Upgrade, and read it.
Right: true, or 55000. CONTROL=1 adds the column after the upgrade.
"""
import os

from rig import Short, bar

ADD = "ALTER SOURCE sellers ADD COLUMN IF NOT EXISTS blocked boolean"
READ = "SELECT blocked FROM sellers"


def check(rig):
    rig.start_broker()
    cluster = rig.cluster()
    sql, kafka = cluster.switch_to(rig.release("0.2.0")).up("--nodes", 1, "--shards", 8).session(), rig.producer()
    kafka.create("sellers")
    kafka.send("sellers", b"7", b'{"name": "Ada", "blocked": true}')
    sql.query(rig.source("sellers", "id int PRIMARY KEY, name text", envelope="upsert"))
    sql.query("CREATE MATERIALIZED VIEW names AS SELECT name FROM sellers")
    sql.read("SELECT wait_for_offset('sellers', 0, 0)")
    if not os.environ.get("CONTROL"):
        sql.query(ADD)
    sql = cluster.switch_to().up().session()
    sql.query(ADD)
    if (refusal := sql.refusal(READ)) and refusal.code == "55000":
        return f"the read is refused: {refusal}"
    if (rows := sql.read(READ)) != ["t"]:
        raise Short(f"a blocked seller is served as {rows}")
    return rows


bar(check)

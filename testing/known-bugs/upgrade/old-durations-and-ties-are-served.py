#!/usr/bin/env python3
"""A view of 0.1.0 goes on answering with the Debezium durations that this release took for seconds, while its topic is empty.
The uses of a WITH query in a view of 0.1.0 go on keeping different rows of a tie.

Steps: in release 0.1.0 (commit d2c1bdf), an upsert source and a view of events read a duration of 5 s in Avro. Another view uses a WITH query twice
over a tie. A further view reads a topic whose events retention then removes. Upgrade, and send one more event to the first topic.
Right: each relation gives the right rows, or 55000.
"""
from rig import Registry, Short, SqlError, bar, framed, parts

SCHEMA = {"type": "record", "name": "call", "fields": [
    {"name": "id", "type": "int"}, {"name": "took", "type": {"type": "long", "connect.name": "io.debezium.time.MicroDuration"}}]}
TIES = "WITH best AS (SELECT * FROM t ORDER BY points LIMIT 1) SELECT (SELECT a FROM best) + (SELECT b FROM best) AS n"


def check(rig):
    avro = {"format": "avro", "registry": rig.start_registry() + "/r", "topic": "calls"}
    Registry.schemas["r", 1] = SCHEMA
    rig.start_broker()
    cluster, kafka = rig.cluster(), rig.producer()
    kafka.create("calls")
    sql = cluster.switch_to(rig.release("0.1.0")).up("--nodes", 1, "--shards", 4).session()

    def send(key):
        offset = kafka.send("calls", b"%d" % key, framed(1, SCHEMA, {"id": key, "took": 5_000_000}))
        for source in "calls", "latest":
            sql.query(f"SELECT wait_for_offset('{source}', 0, {offset})")

    sql.query(rig.source("calls", "id int, took interval", **avro))
    sql.query(rig.source("latest", "id int PRIMARY KEY, took interval", envelope="upsert", key_format="text", **avro))
    sql.query("CREATE MATERIALIZED VIEW longest AS SELECT max(took) FROM calls")
    sql.query("CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM calls")
    sql.query("CREATE MATERIALIZED VIEW keys AS SELECT count(*) FROM latest")
    sql.query("CREATE TABLE t (points int, a int, b int)")
    sql.query("INSERT INTO t VALUES (0, 1, 2), (0, 2, 1)")
    sql.query("CREATE MATERIALIZED VIEW ties AS " + TIES)
    send(1)
    kafka.create("quiet")
    kafka.send("quiet", None, framed(1, SCHEMA, {"id": 1, "took": 5_000_000}))
    sql.query(rig.source("quiet", "took interval", **{**avro, "topic": "quiet"}))
    sql.query("CREATE MATERIALIZED VIEW idle AS SELECT max(took) FROM quiet")
    kafka.delete_before("quiet", 1)
    sql = cluster.switch_to().up().session()
    send(2)

    def right(query, want, replacement=None):
        try:
            got = sql.read(query)
        except SqlError as error:
            if error.code != "55000" or want == "2":
                raise Short(str(error))
            if not replacement:
                return "55000"
            sql.query("CREATE OR REPLACE MATERIALIZED VIEW " + replacement)
            return "55000, and then " + right(query, want)
        if got != [want]:
            raise Short(f"{got} for {want}")
        return want

    return parts({"events": lambda: right("TABLE longest", "00:00:05", "longest AS SELECT max(took) FROM calls"),
                  "empty topic": lambda: right("TABLE idle", "00:00:05"),
                  "other columns": lambda: right("TABLE counted", "2"),
                  "ties": lambda: right("TABLE ties", "3", "ties AS " + TIES),
                  "upserts": lambda: right("SELECT max(took) FROM latest", "00:00:05")})


bar(check)

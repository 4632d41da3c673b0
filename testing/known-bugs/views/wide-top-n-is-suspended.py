#!/usr/bin/env python3
"""A top N of up to 1,000 rows is suspended if they are very wide, because each shard keeps its candidates in one value.

Steps, on nodes of 1 GiB: a view joins an event, which Kafka has dropped, with the top 1,000 of as many groups of 100 kB.
Right: the view follows. It is suspended instead, but RESUME gives its total back once most of the rows are deleted.
"""
from rig import Short, SqlError, bar

TOP = "SELECT id, max(d) m FROM p GROUP BY id ORDER BY id DESC LIMIT 1000"


def check(rig):
    rig.start_broker()
    sql, kafka = rig.cluster().up("--shards", 8, "--no-warm-up").session(0, 280), rig.producer()
    kafka.create("e")
    sql.query(rig.source("e", "id int, v int"))
    sql.query("CREATE TABLE p (id int PRIMARY KEY, d text)")
    sql.read(f"CREATE MATERIALIZED VIEW total AS SELECT sum(v + length(m)) FROM e JOIN ({TOP}) top USING (id)")
    kafka.send("e", None, b'{"id": 1, "v": 7}')
    sql.read("SELECT wait_for_offset('e', 0, 0)")
    kafka.delete_before("e", 1)
    for first in range(1, 1000, 100):
        sql.read(f"INSERT INTO p SELECT i, repeat(md5(i::text), 3200) FROM generate_series({first}, {first + 99}) i", 100)
    try:
        if (got := sql.read("TABLE total", 100)) != ["102407"]:
            raise Short(f"{got} for 102407")
        return "the view followed"
    except SqlError as error:
        sql.read("DELETE FROM p WHERE id > 2", 100)
        after = sql.refusal("ALTER MATERIALIZED VIEW total RESUME") or sql.read("TABLE total", 100)
        raise Short(f"after DELETE and RESUME {after}, but at first {error}")


bar(check)

"""Valid input suspends a view, and can stop its source.

Steps: 320 upserts of 500 kB under a ranking, on nodes of 1 GiB. Then all their keys are deleted at once.

Right: the source slows down, and the view counts 320 rows and then none.
"""
import json
from rig import Short, SqlError, bar

KEYS = range(1, 321)


def check(rig):
    rig.start_broker()
    sql, kafka = rig.cluster().up("--shards", 16, "--no-warm-up").session(0, 120), rig.producer()
    kafka.create("t")
    sql.query(rig.source("t", "id int PRIMARY KEY, k int, note text", envelope="upsert"))
    sql.query("CREATE MATERIALIZED VIEW v AS SELECT id, note FROM t ORDER BY k DESC, id LIMIT 1000000")
    rows = [json.dumps({"id": i, "k": i if i % 10 == 0 else 1, "note": "a" * 500000 + str(i)}).encode() for i in KEYS]
    for values, count in (rows, len(KEYS)), ([None] * len(KEYS), 0):
        sql.query("ALTER SOURCE t PAUSE")
        for key, value in zip(KEYS, values):
            last = kafka.send("t", str(key).encode(), value)
        sql.query("ALTER SOURCE t RESUME")
        try:
            sql.read(f"SELECT wait_for_offset('t', 0, {last})", 100)
            seen = sql.read("SELECT count(*) FROM v", 60)
        except SqlError as error:
            raise Short(f"on the way to {count} rows: {error}")
        if seen != [str(count)]:
            raise Short(f"the view has {seen[0]} rows for {count}")
    return "the view followed"


bar(check)

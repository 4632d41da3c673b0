#!/usr/bin/env python3
"""A view closes the windows of old Parquet files in UNION ALL with a topic.

Right: once the files are read, the topic's watermark closes the windows. CONTROL=1 leaves the files out.
"""
import os
import tempfile
from rig import Short, bar, until

COLUMNS = "ts timestamptz, WATERMARK FOR ts AS ts"


def check(rig):
    rig.start_broker()
    sql, kafka = rig.cluster().up("--nodes", 1, "--shards", 8, "--no-warm-up").session(), rig.producer()
    with tempfile.TemporaryDirectory() as lake:
        sql.query(f"COPY (SELECT timestamptz '2025-01-01' AS ts) TO 'file://{lake}' (FORMAT parquet)")
        sql.query(f"CREATE SOURCE old ({COLUMNS}) WITH (connector = 'files', url = 'file://{lake}', "
                  "format = 'parquet', idle_after = '1 second')")
        kafka.create("recent")
        sql.query(rig.source("recent", COLUMNS))
        files = "" if os.environ.get("CONTROL") else "UNION ALL TABLE old"
        sql.query(f"CREATE MATERIALIZED VIEW days AS SELECT date_trunc('day', ts) AS day, count(*) "
                  f"FROM (TABLE recent {files}) e GROUP BY 1 EMIT ON WINDOW CLOSE")
        for day in (1, 3):
            kafka.send("recent", None, b'{"ts": "2026-01-0%d"}' % day)
        if not until(lambda: sql.read("SELECT count(*) FROM days WHERE day = '2026-01-01' HAVING count(*) > 0"), 20):
            raise Short("the topic's first day has not closed")
        return "the topic's first day has closed"


bar(check)

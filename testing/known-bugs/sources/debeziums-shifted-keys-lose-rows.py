#!/usr/bin/env python3
"""UPDATE ... SET id = id + 1 under a deferrable primary key leaves one of three rows in a Debezium source. It needs what debeziumlib.py says.

Debezium sends a delete and an insert for each row, so the delete of the old row 2 follows the insert of the new one. Under REPLICA IDENTITY FULL
that delete has the old row, which differs from the stored one. Right: three rows, or a stop or a refusal. CONTROL=1 adds 10, so no keys meet.
"""
import os
from debeziumlib import Connect, postgres
from rig import Short, SqlError, bar, until

ROWS = "SELECT id, item FROM queue WHERE id > 0 ORDER BY id"


def check(rig):
    rig.start_broker()
    port, server = postgres(rig)
    server.query("CREATE TABLE queue (id int PRIMARY KEY DEFERRABLE, item text); ALTER TABLE queue REPLICA IDENTITY FULL; INSERT INTO queue VALUES (1, 'a'), (2, 'b'), (3, 'c')")
    rig.producer().create("shop.public.queue")
    connect = Connect(rig, port, {"shop": {}}).start()
    sql = rig.cluster().up("--nodes", 1, "--shards", 2, "--no-warm-up").session()
    sql.query(rig.source("queue", "id int PRIMARY KEY, item text", topic="shop.public.queue", envelope="debezium", on_error="stop"))
    sql.query("CREATE INDEX ON queue (item)")
    until(lambda: connect.logged("Processing messages"), 120)
    server.query(f"UPDATE queue SET id = id + {10 if os.environ.get('CONTROL') else 1}; INSERT INTO queue VALUES (0, 'end')")
    try:
        if not until(lambda: sql.read("SELECT 1 FROM queue WHERE id = 0") or sql.complaint("queue"), 60):
            raise OSError("Debezium does not stream")
        got, right, complaint = sql.read(ROWS), server.query(ROWS), sql.complaint("queue")
    except SqlError as error:
        if error.code not in ("55000", "57P03"):
            raise
        return f"refused: {error}"
    if got != right and not complaint:
        raise Short(f"the source has {got} instead of {right}, with no error")
    return complaint or got


bar(check)

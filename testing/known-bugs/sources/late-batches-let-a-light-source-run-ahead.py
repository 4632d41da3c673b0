#!/usr/bin/env python3
"""A heavy source of stock and a light one of sales are resumed together. Each sale comes 5 s after its delivery.
Stock has two quiet hours and then 30 busy seconds of 1 kB records, and 30% of its batches are a day late. CONTROL=1 has none late.

Right: a critical view shows over 100 items as sold before their delivery in at most five epochs.
"""
import os
import random
import time

from rig import Short, bar, batch

PARTITIONS, DAY = 6, 86_400_000
LATE = 0 if os.environ.get("CONTROL") else 0.3


def check(rig):
    rig.start_broker()
    sql, kafka, dice = rig.cluster().up("--no-warm-up", "--shards", 8).session(), rig.producer(), random.Random(1)
    for name, partitions in ("stock", PARTITIONS), ("sales", 1):
        kafka.create(name, partitions)
        sql.query(rig.source(name, "item int, at timestamptz", timestamp_column="at"))
    sql.query("""CREATE MATERIALIZED VIEW v WITH (priority = 'critical') AS SELECT item, sum(n) AS n FROM (
        SELECT item, length(md5(repeat(at::text, 300))) - 31 AS n FROM stock UNION ALL SELECT item, -1 FROM sales) u GROUP BY item""")
    sql.query("ALTER SOURCE stock PAUSE; ALTER SOURCE sales PAUSE")
    millis, item, others = int(time.time() * 1000) - 7_240_000, 0, 0
    for ticks, apart, size, padding in (720, 10_000, 20, 0), (300, 100, 100, 1000):
        filler = [(None, b'{"item":-1,"p":"%s"}' % (b"x" * padding))] * size
        for _ in range(ticks):
            for partition in range(PARTITIONS):
                kafka.append("stock", batch(filler, millis=millis - DAY * (dice.random() < LATE)), partition)
            record = [(None, b'{"item":%d}' % item)]
            kafka.append("stock", batch(record, millis=millis), item % PARTITIONS)
            kafka.append("sales", batch(record, millis=millis + 5000))
            millis, item, others = millis + apart, item + 1, others + size * PARTITIONS
    sql.query("ALTER SOURCE stock RESUME; ALTER SOURCE sales RESUME")
    oversold, read, deadline = {}, 0, time.monotonic() + 90
    while read < others and time.monotonic() < deadline:
        row = sql.read("SELECT current_epoch(), count(*) FILTER (WHERE n < 0), coalesce(sum(n) FILTER (WHERE item < 0), 0) FROM v", 60)[0]
        epoch, items, read = map(int, row.split(" | "))
        oversold[epoch] = items
        time.sleep(0.03)
    wrong = sum(items > 100 for items in oversold.values())
    report = f"{wrong} of {len(oversold)} epochs show over 100 items sold before their delivery"
    if wrong > 5:
        raise Short(report)
    return report


bar(check)

#!/usr/bin/env python3
"""Sources that meet in a view must stay within a second of each other, or a few epochs' input, also beside a few false record times.

Steps: pause a heavy source of stock and a light one of sales. Write a quiet hour and then 30 busy seconds, with each sale 5 s after
its item's delivery. In each busy batch of 300 records, date the first an hour ahead, and give it 40 kB. Resume both sources.
Right: a critical view shows items that were sold before their delivery in a few epochs at most.
With NO_TRIGGER=1 all times are true. With STRAY=150 the false one is in the middle, and with PADDING=0 it is small. Neither does harm.
"""
import gzip
import os
import struct
import time

from rig import Short, bar, batch, crc32c, sized, until, varint

AHEAD, SIZE, PARTITIONS, FEW_EPOCHS = 0 if os.environ.get("NO_TRIGGER") else 3_600_000, 300, 6, 5
STRAY = int(os.environ.get("STRAY", 0))
PADDING = b" " * int(os.environ.get("PADDING", 40_000))
BASE = 0 if STRAY else AHEAD
RECORDS = gzip.compress(b"".join(
    sized(b"\0" + varint(AHEAD * (i == STRAY) - BASE) + varint(i) + sized(None) + sized(b'{"item":-1%s}' % (PADDING * (i == STRAY))) + b"\0")
    for i in range(SIZE)))


def busy_batch(millis):
    checked = struct.pack(">hiqqqhii", 1, SIZE - 1, millis + BASE, millis + AHEAD, -1, -1, -1, SIZE) + RECORDS
    return struct.pack(">qiibI", 0, len(checked) + 9, -1, 2, crc32c(checked)) + checked


def check(rig):
    rig.start_broker()
    sql, kafka = rig.cluster().up("--no-warm-up", "--shards", 16).session(), rig.producer()
    for name, partitions in ("stock", PARTITIONS), ("sales", 1):
        kafka.create(name, partitions)
        sql.query(rig.source(name, "item int, at timestamptz", timestamp_column="at"))
    costly_zero = " + ".join(f"length(md5(repeat(at::text, {140 + i}))) - 32" for i in range(max(1, len(os.sched_getaffinity(0)) // 2)))
    sql.query(f"""CREATE MATERIALIZED VIEW available WITH (priority = 'critical') AS SELECT item, sum(n) AS n
        FROM (SELECT item, 1 + {costly_zero} AS n FROM stock UNION ALL SELECT item, -1 FROM sales) AS u GROUP BY item""")

    sql.query("ALTER SOURCE stock PAUSE; ALTER SOURCE sales PAUSE")
    end = int(time.time() * 1000)
    busy = range(end - 30_000, end, 100)
    times = [*range(busy.start - 3_600_000, busy.start, 10_000), *busy]
    for item, millis in enumerate(times):
        for partition in range(PARTITIONS * (millis in busy)):
            kafka.append("stock", busy_batch(millis), partition)
        record = [(None, b'{"item":%d}' % item)]
        kafka.append("stock", batch(record, millis=millis), item % PARTITIONS)
        if millis + 5000 < end:
            kafka.append("sales", batch(record, millis=millis + 5000))
    sql.query("ALTER SOURCE stock RESUME; ALTER SOURCE sales RESUME")

    seen = {}

    def caught_up():
        row = sql.read("SELECT current_epoch(), count(*) FILTER (WHERE n < 0), count(*) FROM available WHERE item >= 0", 60)[0]
        epoch, oversold, items = map(int, row.split(" | "))
        seen[epoch] = oversold
        return items == len(times) and not oversold

    if not until(caught_up, 120, pause=0.03):
        raise OSError("the backlog was not read")
    wrong = [oversold for oversold in seen.values() if oversold > 1]
    verdict = f"{len(wrong)} of {len(seen)} epochs show items that were sold before their delivery, up to {max(seen.values())}"
    if len(wrong) > FEW_EPOCHS:
        raise Short(verdict)
    return verdict


bar(check)

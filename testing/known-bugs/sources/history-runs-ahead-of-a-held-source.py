#!/usr/bin/env python3
"""Sales with old record times run ahead of their deliveries, while those wait for a critical view's burst.

Steps: import 10 minutes of history into both topics, each sale 3 s after its delivery by record time. Early on, 200 deliveries give another view a burst.
Right: the critical view `stock` has both sources in step, or is refused. CONTROL=1 leaves out the burst.
"""
import os
import time

from rig import Short, SqlError, bar, batch

BURST_ITEM = int(bool(os.environ.get("CONTROL")))


def check(rig):
    rig.start_broker()
    sql, kafka = rig.cluster().up("--nodes", 1, "--shards", 4, "--no-warm-up").session(), rig.producer()
    for name in "deliveries", "sales":
        kafka.create(name)
        sql.query(rig.source(name, "id int, item int"))
    sql.query("CREATE TABLE shops (id int PRIMARY KEY, item int); INSERT INTO shops SELECT i, 0 FROM generate_series(1, 100000) AS i")
    sql.query("CREATE MATERIALIZED VIEW stock WITH (priority = 'critical') AS SELECT coalesce(sum(n), 0) AS n"
              " FROM (SELECT 1 AS n FROM deliveries WHERE id > 0 UNION ALL SELECT -1 FROM sales) AS moves")
    sql.query("CREATE MATERIALIZED VIEW other WITH (priority = 'critical') AS SELECT s.id % 10 AS region, sum(length(md5(d.id || '/' || s.id))) AS n"
              " FROM deliveries d JOIN shops s USING (item) GROUP BY 1")
    first = int(time.time() * 1000) - 700_000
    for n in range(1, 601):
        millis = first + n * 1000
        kafka.append("deliveries", batch([(None, b'{"id":%d,"item":1}' % n)], millis=millis))
        if n == 20:
            kafka.append("deliveries", batch([(None, b'{"id":%d,"item":%d}' % (-i, BURST_ITEM)) for i in range(200)], millis=millis))
        kafka.append("sales", batch([(None, b'{"id":%d,"item":1}' % n)], millis=millis + 3000))
        if n == 29:
            time.sleep(3)
    least = 0
    for _ in range(40):
        try:
            least = min(least, int(sql.query("TABLE stock")[0]))
        except SqlError as error:
            if error.code != "57P03":
                raise
        time.sleep(0.1)
    if least < -30:
        raise Short(f"`stock` answered {least}")
    return f"`stock` was never below {least}"


bar(check)

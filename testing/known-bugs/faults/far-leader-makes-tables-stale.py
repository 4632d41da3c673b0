"""The node that leads the coordinators is far from the two others. It keeps the lead and its work, and the tables trail by over 2 s.

Steps: three nodes read the generator. All links of the leader then take 450 ms each way. After 25 s, another node is read for 20 s.
Right: the median lag is under 2 s. CONTROL=1 puts a node that does not lead as far away.
"""
import os, statistics, time
import far_links
from rig import Session, Short, bar

RATE, SHARE_OF_ORDERS = 200, 0.3


def check(rig):
    ports, _, (leader, follower, reader) = far_links.start(rig)
    sql, start = Session(ports[reader]), int(time.time())
    sql.read(f"CREATE SOURCE orders (item_id bigint) WITH (connector = 'marketplace', stream = 'orders', start = '{start * 1000}', rate = '{RATE}', items = '100')")
    sql.read("CREATE MATERIALIZED VIEW sold AS SELECT item_id, count(*) AS n FROM orders GROUP BY item_id")
    sql.read("CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM sold")
    far_links.move_away(follower if os.environ.get("CONTROL") else leader, 45)
    time.sleep(25)
    lags, end = [], time.time() + 20
    while (began := time.time()) < end:
        lags.append(began - start - int(sql.read("TABLE total")[0]) / (SHARE_OF_ORDERS * RATE))
        time.sleep(0.05)
    seen = f"the median lag is {statistics.median(lags):.1f} s"
    if statistics.median(lags) > 2:
        raise Short(seen)
    return seen


bar(check)

"""One worker that is 350 ms away makes all tables trail by more than 2 s, while the cluster calls itself healthy.

Steps: a coordinator and three workers read 200 events a second. Then all links of one worker take 350 ms each way.
Right: after 20 s to adapt, no read of 30 s trails by more than 2 s. CONTROL=1 has 5 ms each way.
"""
import os, statistics, time
from links import MOST, Nodes
from rig import Short, bar

RATE, FAR = 200, 3


def check(rig):
    nodes = Nodes(rig, ["coordinator,gateway"] + ["worker"] * 3).up()
    sql, start = nodes.session(), int(time.time())
    sql.read(f"CREATE SOURCE orders (item_id bigint) WITH (connector = 'marketplace', stream = 'orders', start = '{start * 1000}', rate = '{RATE}', items = '100')")
    sql.read("CREATE MATERIALIZED VIEW sold AS SELECT item_id, count(*) AS n FROM orders GROUP BY item_id")
    sql.read("CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM sold")
    for node in range(FAR):
        nodes.delays[node * MOST + FAR] = nodes.delays[FAR * MOST + node] = 5 if os.environ.get("CONTROL") else 350
    time.sleep(20)
    lags, end = [], time.time() + 30
    while (began := time.time()) < end:
        lags.append(began - start - int(sql.read("SELECT * FROM total")[0]) / RATE)
        time.sleep(0.05)
    seen = f"the median lag was {statistics.median(lags):.1f} s and the worst {max(lags):.1f} s; nodes: {sql.read('SELECT state FROM tidemark.nodes')}"
    if max(lags) > 2:
        raise Short(seen)
    return seen


bar(check)

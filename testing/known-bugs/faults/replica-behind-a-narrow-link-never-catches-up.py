"""A worker whose link carries less than its shards' changes never gets its replicas in sync.

Steps: a view rewrites some hundred kilobytes a second. Pause a worker until it is left out, limit each connection to it to 20 KB a second, and let it go on.
Right: its replicas are in sync again within a minute. CONTROL=1 pauses the source, which shows that the link can carry the shards themselves.
"""
import os, signal, time
import far_links
from rig import Session, Short, bar, until


def check(rig):
    ports, nodes, (leader, narrow, _) = far_links.start(rig)
    sql = Session(ports[leader])
    sql.read("CREATE SOURCE orders (ts timestamptz, item_id bigint) WITH "
             f"(connector = 'marketplace', stream = 'orders', start = '{int(time.time() * 1000)}', rate = '300000', items = '5000')")
    sql.read("CREATE MATERIALIZED VIEW sold AS SELECT item_id, count(*), max(ts) FROM orders GROUP BY item_id")

    def in_sync():
        return int(sql.read(f"SELECT copies_in_sync FROM tidemark.nodes WHERE name = 'n{narrow}'")[0])

    nodes[narrow].send_signal(signal.SIGSTOP)
    until(lambda: in_sync() == 0, 30)
    far_links.rates[narrow] = 20_000
    if os.environ.get("CONTROL"):
        sql.read("ALTER SOURCE orders PAUSE")
    nodes[narrow].send_signal(signal.SIGCONT)
    if not until(lambda: in_sync() == 8, 60, 1):
        raise Short(f"{in_sync()} of 8 replicas are in sync after a minute")
    return "all replicas are in sync"


bar(check)

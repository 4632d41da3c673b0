#!/usr/bin/env python3
"""After a quiet time, every transfer of a replica first reads the sender's whole log, so a lost disk is not rebuilt in time.

Steps: three nodes hold a view of 250 MB. For 130 s, three clients update one row each of a small table, so that epochs go by in
which almost no shard changes. Kill one node, empty its folder, and start it again. The cluster is idle from then on.
The cost follows epochs times shards. The script takes 2,048 shards only to get there in two minutes instead of twenty.
Right: all replicas are in sync within 60 s, as they are without the quiet time.
With CONTROL=1 the updates are left out.
"""
import os, shutil, signal, threading, time
from rig import Short, SqlError, bar, is_running, until

SHARDS, ROWS, QUIET_SECONDS = 2048, 250_000, 130


def check(rig):
    cluster = rig.cluster().up("--shards", SHARDS, "--no-warm-up")
    session = cluster.session()
    session.query("CREATE SOURCE history (order_id bigint) WITH (connector = 'marketplace', stream = 'orders', "
                  f"start = '{int(time.time() * 1000)}', rate = '100000', events = '{ROWS}')")
    session.query("CREATE MATERIALIZED VIEW big AS SELECT order_id, max(repeat(md5(order_id::text), 31)) AS v FROM history GROUP BY 1")
    if not until(lambda: session.read("SELECT count(*) FROM big") == [str(ROWS)], 60, 2):
        raise OSError("the view did not fill")
    session.query("CREATE TABLE t (id int PRIMARY KEY, n bigint)")
    session.query("INSERT INTO t VALUES (0, 0), (1, 0), (2, 0)")
    end = time.monotonic() + (0 if os.environ.get("CONTROL") else QUIET_SECONDS)

    def update(row):
        own = cluster.session()
        while time.monotonic() < end:
            own.refusal(f"UPDATE t SET n = n + 1 WHERE id = {row}")

    clients = [threading.Thread(target=update, args=(row,), daemon=True) for row in range(3)]
    for client in clients:
        client.start()
    for client in clients:
        client.join()

    victim, epochs = cluster.nodes[2], session.read("SELECT current_epoch()")[0]

    def in_sync():
        try:
            return int(session.read(f"SELECT copies_in_sync FROM tidemark.nodes WHERE name = '{victim['name']}'")[0])
        except (SqlError, ValueError):
            return -1

    os.kill(victim["pid"], signal.SIGKILL)
    until(lambda: not is_running(victim["pid"]) and in_sync() == 0, 20)
    shutil.rmtree(victim["data_dir"])
    cluster.up()
    began = time.monotonic()
    if not until(lambda: in_sync() == SHARDS, 60, 1):
        raise Short(f"after {epochs} epochs, the node has got {in_sync()} of {SHARDS} replicas in 60 s")
    return f"after {epochs} epochs, the node got all replicas in {time.monotonic() - began:.0f} s"


bar(check)

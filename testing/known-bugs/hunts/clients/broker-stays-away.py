"""One of three brokers is paused or killed for two minutes. Every 2 s it prints how stale each view is, and how long ago each sink was last up to date.

Kafka moves that broker's partitions after some 9 s, and all should be fresh soon after that. A second sink is created half way.
From the project's folder: PYTHONPATH=testing/known-bugs python3 testing/known-bugs/hunts/clients/broker-stays-away.py SIGSTOP|SIGKILL
"""
import signal, sys, time
from pathlib import Path
from brokerlib import Brokers
from rig import bar, until
from sinklib import drained, sink


def check(rig):
    brokers, sql = Brokers(rig), rig.cluster().up("--nodes", 1, "--shards", 8, "--no-warm-up").session()
    rig.spawn("feed", brokers.java(Path(__file__).with_name("Feed.java").resolve(), "feed", rig.brokers, rig.folder / "stop"))
    if not until(lambda: "ready" in (rig.folder / "feed.log").read_text(), 90):
        raise OSError("the feed did not start")
    sql.query(rig.source("plain", "id BIGINT, p INTEGER, ts TIMESTAMPTZ", partition_column="p", timestamp_column="ts"))
    sql.query("CREATE MATERIALIZED VIEW latest AS SELECT p, max(ts) AS ts FROM plain GROUP BY p")
    sql.query(sink(rig, "out_append", "plain", envelope="append"))
    drained(sql, "out_append", 60)
    began, epochs, steps = time.monotonic(), {0: time.monotonic()}, {
        5: lambda: brokers.running[1].send_signal(signal.Signals[sys.argv[1]]), 30: lambda: sql.query(sink(rig, "out_upsert", "latest", key="p"))}
    for step in range(65):
        steps.get(step, lambda: None)()
        epochs[int(sql.read("SELECT current_epoch()")[0])] = now = time.monotonic()
        sinks = [row.split(" | ") for row in sql.read("SELECT sent_epoch, state, left(error, 110) FROM tidemark.sinks ORDER BY name")]
        print(round(now - began) - 10, sql.read("SELECT round(extract(epoch FROM now() - ts)::numeric, 1) FROM latest ORDER BY p"), sql.complaint("plain"),
              [(round(now - max(t for e, t in epochs.items() if e <= int(sent.replace("NULL", "0")))), *rest) for sent, *rest in sinks], flush=True)
        time.sleep(2)
    return "done"


bar(check)

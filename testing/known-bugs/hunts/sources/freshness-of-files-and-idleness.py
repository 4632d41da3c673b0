#!/usr/bin/env python3
"""Healthy files under max_staleness, files that stand still, and idle partitions around a freeze."""
import os, signal, time
from operatorlib import files_source, parquet
from probes import run
from rig import bar


def lake(p):
    n, folder = p.name, p.rig.folder / p.name
    parquet(folder / "1.parquet", {"id": [1]}), p.source(n + "_k", "id int")
    p.do(files_source(n, "id int", folder), f"CREATE MATERIALIZED VIEW {n}_v AS SELECT count(*) FROM {n}", f"CREATE MATERIALIZED VIEW {n}_u AS TABLE {n} UNION ALL TABLE {n}_k")
    return n, folder


def limited(p, *texts):
    """Runs the statements now and then, so that each time finds the last look of another age."""
    n, seen = lake(p)[0], []
    p.do("SET max_staleness = '2s'", "SET statement_timeout = '3s'")
    for _ in range(6):
        time.sleep(6.7), seen.append([str(p.get(text.format(n)))[:5] for text in texts])
    p.say(texts, seen)


def files_query(p):
    limited(p, "TABLE {}_v")


def files_transaction(p):
    limited(p, "BEGIN", "TABLE {}_v", "ROLLBACK")


def files_second_query(p):
    limited(p, "BEGIN", "SELECT current_epoch()", "TABLE {}_v", "ROLLBACK")


def files_subscribe(p):
    limited(p, "SUBSCRIBE {}_v")


def files_found(p):
    n, folder = lake(p)
    p.do("SET max_staleness = '1s'")
    for i in range(2, 8):
        parquet(folder / f"{i}.parquet", {"id": [i]}), time.sleep(1.2), p.say(i, p.get(f"TABLE {n}_v"))


def files_paused(p):
    n, _ = lake(p)
    p.do(f"ALTER SOURCE {n} PAUSE"), time.sleep(16), p.send(n + "_k", {"id": 2}), time.sleep(2), p.show(f"TABLE {n}_u", f"ALTER SOURCE {n} RESUME", f"TABLE {n}_u")


def files_moved(p):
    n, folder = lake(p)
    folder.rename(folder.with_name("away")), time.sleep(18), p.send(n + "_k", {"id": 2}), time.sleep(2)
    p.show(f"TABLE {n}_u", f"SELECT state, error FROM tidemark.sources WHERE name = '{n}'", f"SET max_staleness = '15s'; TABLE {n}_v")
    folder.with_name("away").rename(folder), time.sleep(6), p.show(f"TABLE {n}_u")


def files_none_yet(p):
    n = p.name
    p.source(n + "_k", "id int"), p.do(files_source(n, "id int", p.rig.folder / n), f"CREATE MATERIALIZED VIEW {n}_u AS TABLE {n} UNION ALL TABLE {n}_k")
    time.sleep(15), p.send(n + "_k", {"id": 2}), time.sleep(2), p.show(f"TABLE {n}_u", f"SELECT state, error FROM tidemark.sources WHERE name = '{n}'")


def idle(p):
    at = lambda minute, partition: p.send("w", {"ts": f"2027-01-01T00:{minute:02}:00Z"}, partition=partition)
    p.source("w", "ts timestamptz, WATERMARK FOR ts AS ts - INTERVAL '1 second'", 2, idle_after="8 seconds"), at(0, 0), at(0, 1)
    p.do("CREATE MATERIALIZED VIEW wv AS SELECT window_start, count(*) FROM TUMBLE(w, ts, INTERVAL '5 minutes') GROUP BY 1 EMIT ON WINDOW CLOSE")
    at(1, 1), at(6, 0), time.sleep(1)
    [os.kill(node["pid"], signal.SIGSTOP) for node in p.cluster.nodes], time.sleep(12), [os.kill(node["pid"], signal.SIGCONT) for node in p.cluster.nodes]
    time.sleep(4), at(2, 1), time.sleep(2), p.show("TABLE wv"), time.sleep(11), p.say("with no query for 11 s, and 4 events in the window:"), p.show("TABLE wv")


def check(rig):
    rig.start_broker()
    cluster = rig.cluster().up("--nodes", 3, "--shards", 4, "--no-warm-up")
    run(rig, cluster, [idle]), run(rig, cluster, [f for n, f in globals().items() if n.startswith("files_") and n != "files_source"])


bar(check)

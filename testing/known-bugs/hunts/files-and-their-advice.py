#!/usr/bin/env python3
"""Gives sources of Parquet files ordinary and rewritten files, and follows the advice of each error. An argument picks probes by name."""
import gzip, os, shutil

from historylib import files_source, parquet, s3_options, s3_send, start_minio
from probelib import run
from rig import bar

V = "CREATE MATERIALIZED VIEW @_v AS SELECT count(*) AS n, sum(id) AS total FROM @"
AGAIN, NEW = V.replace("CREATE", "CREATE OR REPLACE"), V.replace("@_v", "@_new")
HOUR, DAY0 = 3_600_000_000, 1_767_225_600_000_000
TIMED = "id bigint, ts timestamptz, WATERMARK FOR ts AS ts - INTERVAL '1 minute'"
W = "CREATE MATERIALIZED VIEW @_w AS SELECT window_start, count(*) AS n FROM TUMBLE(@, ts, INTERVAL '1 hour') GROUP BY window_start, window_end"
ZIP = {"codec": 2, "pack": gzip.compress}


def ids(*ends):
    return {"id": list(range(*ends))}


def hour(*hours):
    return {"id": [h * 60 + m for h in hours for m in range(60)], "ts": [DAY0 + h * HOUR + m * HOUR // 60 for h in hours for m in range(60)]}


def recompressed(p):
    p.put("a", ids(100)), p.put("b", ids(100), **ZIP), p.source("id bigint"), p(V), p.look("TABLE @_v")


def repartitioned(p):
    p.put("a0", ids(100)), p.put("a1", ids(100, 200)), p.put("b0", ids(0, 200, 2)), p.put("b1", ids(1, 200, 2))
    p.source("id bigint"), p(V), p.look("TABLE @_v")


def partly_merged(p):
    p.put("a0", ids(100)), p.put("a1", ids(100, 200)), p.put("a2", ids(200, 300)), p.put("b0", ids(150)), p.put("b1", ids(150, 300))
    p.source("id bigint"), p(V), p.look("TABLE @_v")


def undeclared_key(p):
    p.put("a", {"order_id": [1, 2, 3], "shop": ["x", "y", "z"], "id": [5, 10, 20]}), p.source("shop text, id bigint"), p(V)
    p.put("b", {"order_id": [4], "shop": ["y"], "id": [10]}), p.look("TABLE @_v", NEW)
    p("ALTER SOURCE @ SET (distinct_files = 'b.parquet')"), p.look("TABLE @_v")


def merged(p):
    p.put("a", ids(100)), p.put("b", ids(100, 200)), p.source("id bigint"), p(V), p.put("m", ids(200)), p.look("TABLE @_v")
    p("ALTER SOURCE @ SET (skip_files = 'a.parquet, b.parquet')", AGAIN, "TABLE @_v"), p.look("TABLE @_v")


def merged_in_time(p):
    for h in range(3):
        p.put(str(h), hour(h))
    p.source(TIMED, partitions=1), p(V, W, W.replace("@_w", "@_c") + " EMIT ON WINDOW CLOSE", "TABLE @_w", "TABLE @_c"), p.put("m", hour(0, 1)), p.look()
    p("ALTER SOURCE @ SET (skip_files = '0.parquet, 1.parquet')", AGAIN, W.replace("CREATE", "CREATE OR REPLACE"),
      W.replace("CREATE", "CREATE OR REPLACE").replace("@_w", "@_c") + " EMIT ON WINDOW CLOSE")
    p.look("TABLE @_v", "TABLE @_w", "TABLE @_c", W.replace("@_w", "@_x"), "TABLE @_x", "SELECT * FROM tidemark.sources WHERE name = '@'")


def finished_early(p):
    for h in range(6):
        p.put(str(h), hour(h))
    p.source(TIMED, finished="true"), p.look(W + " EMIT ON WINDOW CLOSE"), p.look("SELECT count(*), sum(n) FROM @_w", W.replace("@_w", "@_x") + " EMIT ON WINDOW CLOSE", "SELECT count(*), sum(n) FROM @_x")


def finished_while_empty(p):
    (p.lake / "_keep").touch(), p.source(TIMED, finished="true"), p(W + " EMIT ON WINDOW CLOSE"), p.look(), p.put("0", hour(0)), p.look("TABLE @_w")


def misfit_corrected(p):
    good = [{"id": [str(i) for i in range(g * 100, g * 100 + 100)]} for g in range(4)]
    p.put("a", *good[:3], {"id": ["n/a"] + good[3]["id"][1:]}), p.source("id bigint"), p(V), p.look()
    p.put("a", *good), p.look(V, "TABLE @_v")


def misfit_widened(p):
    p.put("a", ids(100), {"id": [2 ** 40]}), p.source("id int"), p(V, "ALTER SOURCE @ ALTER COLUMN id TYPE bigint", V, "TABLE @_v")


def misfit_rejected(p):
    p.put("a", ids(100), {"id": [2 ** 40, 7]}), p.source("id int"), p(V, "ALTER SOURCE @ SET (on_error = 'reject')", V, "TABLE @_v", "ALTER SOURCE @ SET (on_error = 'stop')", NEW, "TABLE @_new")


def misfit_at_rest(p):
    p.put("a", ids(100)), p.source("id int"), p(V, "DROP MATERIALIZED VIEW @_v"), p.put("b", {"id": [500]}, {"id": [2 ** 40]}), p.look(V)
    p.put("b", {"id": [500]}, {"id": [501]}), p.look(V, "TABLE @_v")


def misfit_added(p):
    p.put("a", {"id": [1, 2, 3], "x": ["1", "n/a", "3"]}), p.source("id int"), p(V, "ALTER SOURCE @ ADD COLUMN x bigint")
    p("CREATE MATERIALIZED VIEW @_x AS SELECT count(*) AS n, sum(x) FROM @", "TABLE @_x")
    p.put("b", {"id": [4, 5], "x": ["1", "n/a"]}), p.look("TABLE @_v", "TABLE @_x")


def put_back(p):
    p.put("a", ids(100)), p.put("b", ids(100, 200)), p.source("id bigint"), p(V), os.rename(p.lake / "a.parquet", p.lake / "_a"), p.look(NEW)
    p(NEW.replace(" AS SELECT", " WITH (history = 'available') AS SELECT"), "TABLE @_new"), os.rename(p.lake / "_a", p.lake / "a.parquet")
    p.look(V.replace("@_v", "@_third"), "TABLE @_third", NEW.replace("CREATE", "CREATE OR REPLACE").replace(" FROM", ", max(id), min(id) FROM"), "TABLE @_new")


def moved_by_copy(p):
    p.put("new/a", ids(100)), p.source("id bigint"), p(V), shutil.copytree(p.lake / "new", p.lake / "done", copy_function=shutil.copy), shutil.rmtree(p.lake / "new")
    p.look("ALTER SOURCE @ SET (skip_files = 'new/a.parquet')", AGAIN, "TABLE @_v"), p.look("TABLE @_v")


def all_expired(p):
    p.put("a", ids(100)), p.source("id bigint"), p(V), os.remove(p.lake / "a.parquet"), p.look("TABLE @_v", "ALTER SOURCE @ SET (expired_files = '*')")
    p.look(NEW.replace(" AS SELECT", " WITH (history = 'available') AS SELECT"), "TABLE @_new"), p.put("b", ids(100, 110)), p.look("TABLE @_v", "TABLE @_new")


def skipped_and_back(p):
    p.put("a", ids(100)), p.put("b", ids(100, 200)), p.source("id bigint"), p(V)
    p("BEGIN", "ALTER SOURCE @ SET (skip_files = 'a.parquet')", AGAIN, "COMMIT", "TABLE @_v", "ALTER SOURCE @ SET (skip_files = '')"), p.look("TABLE @_v", AGAIN, "TABLE @_v")


def skipped_then_merged(p):
    p.put("a", ids(100)), p.put("b", ids(100, 200)), p.put("c", ids(200, 300)), p.source("id bigint"), p(V, "ALTER SOURCE @ SET (skip_files = 'a.parquet')", AGAIN)
    p.put("m", ids(300)), p.look("TABLE @_v")


def more_by_shop(p):
    for file in range(12):
        rows = range(file * 5000, file * 5000 + 5000)
        p.put(f"in{file}", {"id": list(rows), "shop": [i * 2654435761 % 1009 % 12 for i in rows]})
    p.source("id bigint, shop bigint"), p(V)
    for shop in range(12):
        rows = [i for i in range(60000) if i * 2654435761 % 1009 % 12 == shop]
        p.put(f"out{shop}", {"id": rows, "shop": [shop] * len(rows)})
    p.look("TABLE @_v", wait=15)


def more_sorted(p):
    order = sorted(range(60000), key=lambda i: i * 2654435761 % 100003)
    for file in range(60):
        p.put(f"in{file}", ids(file * 1000, file * 1000 + 1000))
    p.source("id bigint"), p(V)
    for part in range(10):
        p.put(f"out{part}", {"id": order[part * 6000:part * 6000 + 6000]})
    p.look("TABLE @_v", wait=15)


def more_rejects(p):
    a, b = ({"id": list(r), "x": ["n/a" if i % 7 == 0 else str(i) for i in r]} for r in (range(100), range(100, 200)))
    p.put("a", a), p.put("b", b), p.source("id bigint, x bigint", on_error="reject"), p(V, "TABLE @_v")
    p.put("m", {key: b[key] + a[key] for key in a}), p.look("TABLE @_v")


def more_expiring(p):
    p.put("a", ids(100)), p.put("b", ids(100, 200)), p.source("id bigint", expired_files="*"), p(V), p.put("m", ids(200)), p.look()
    os.remove(p.lake / "a.parquet"), os.remove(p.lake / "b.parquet"), p.look("TABLE @_v", "ALTER SOURCE @ ADD COLUMN x text"), p.look("TABLE @_v")


def more_first_deleted(p):
    p.put("a", ids(100)), p.put("b", ids(100, 200)), p.source("id bigint"), p.look(wait=6), p.put("m", ids(200)), p.look(), os.remove(p.lake / "a.parquet")
    p.look(V, "TABLE @_v"), os.remove(p.lake / "b.parquet"), p.look("TABLE @_v")


def more_widened(p):
    p.put("a", {"id": [1], "x": [5]}), p.source("id int", expired_files="*"), p("ALTER SOURCE @ ADD COLUMN x int", V.replace("sum(id)", "sum(x)"))
    p.put("b", {"id": [2], "x": [6]}), os.remove(p.lake / "a.parquet"), p.put("c", {"id": [3], "x": [2 ** 40]})
    p.look("ALTER SOURCE @ ALTER COLUMN x TYPE bigint"), p.look("TABLE @_v")


def more_widened_aside(p):
    p.put("a", {"id": [1], "x": [5]}), p.source("id int"), p("ALTER SOURCE @ ADD COLUMN x int", V.replace("sum(id)", "sum(x)")), p.put("c", {"id": [3], "x": [2 ** 40]})
    p.look("ALTER SOURCE @ SET (skip_files = 'c.parquet')", "ALTER SOURCE @ ALTER COLUMN x TYPE bigint", "ALTER SOURCE @ SET (skip_files = '')"), p.look("TABLE @_v")


def more_widened_text(p):
    p.put("a", {"id": [1], "x": ["ab    "]}), p.source("id int, x varchar(3)"), p("CREATE MATERIALIZED VIEW @_v AS SELECT id, '<' || x || '>' AS x FROM @", "ALTER SOURCE @ ALTER COLUMN x TYPE text")
    p.put("b", {"id": [2, 3], "x": ["ab    ", "abcdef  "]}), p.look("TABLE @_v", "CREATE MATERIALIZED VIEW @_n AS SELECT id, '<' || x || '>' AS x FROM @", "TABLE @_n")


def more_finished_skipped(p):
    for h in range(3):
        p.put(str(h), hour(h))
    p.source(TIMED), p(W + " EMIT ON WINDOW CLOSE", "ALTER SOURCE @ SET (finished = 'true')"), p.look("TABLE @_w", "ALTER SOURCE @ SET (finished = 'false')")
    p.put("m", hour(0, 1, 2)), p.look("ALTER SOURCE @ SET (skip_files = '0.parquet, 1.parquet, 2.parquet')", W.replace("CREATE", "CREATE OR REPLACE") + " EMIT ON WINDOW CLOSE"), p.look("TABLE @_w")


def more_defaults(p):
    for h in range(3):
        p.put(str(h), hour(h))
    p.source(TIMED, idle_after="1 second"), p(W + " EMIT ON WINDOW CLOSE"), p.look("TABLE @_w"), p.put("m", hour(0, 1))
    p.look("ALTER SOURCE @ SET (skip_files = '0.parquet, 1.parquet')", W.replace("CREATE", "CREATE OR REPLACE") + " EMIT ON WINDOW CLOSE"), p.look("TABLE @_w")


def odd_keys(p):
    port, _ = start_minio(p.rig, "lake")
    for number, key in enumerate(["k=a%20b", "k=a%2Bb", "k=a%2520c", "k=%C3%BC", "k=a%26b%3Cc", "k=__HIVE_DEFAULT_PARTITION__"]):
        parquet(p.lake / "f", ids(number, number + 1)), s3_send("PUT", port, f"/lake/x%2By%20z/{key.replace('=', '%3D')}/p%2B.parquet", (p.lake / "f").read_bytes())
    keys = ", ".join(f"{key} '{value}'" for key, value in s3_options(port).items())
    p(files_source("@", "id bigint, k text", "s3://lake/", **s3_options(port)), "CREATE MATERIALIZED VIEW @_v AS SELECT * FROM @", "TABLE @_v ORDER BY 1",
      "CREATE TABLE @_t (id bigint PRIMARY KEY, k text)", f"COPY @_t FROM 's3://lake/x+y z/' WITH (FORMAT parquet, {keys})", "TABLE @_t ORDER BY 1",
      f"COPY @_t TO 's3://lake/o+ü/' WITH (FORMAT parquet, {keys})", "DELETE FROM @_t", f"COPY @_t FROM 's3://lake/o+ü/' WITH (FORMAT parquet, {keys})", "SELECT count(*) FROM @_t")


bar(lambda rig: run(rig, rig.cluster().up("--nodes", 1, memory="2g"), [
    recompressed, repartitioned, partly_merged, undeclared_key, merged, merged_in_time, finished_early, finished_while_empty, misfit_corrected, misfit_widened,
    misfit_rejected, misfit_at_rest, misfit_added, put_back, moved_by_copy, all_expired, skipped_and_back, skipped_then_merged, odd_keys,
    more_by_shop, more_sorted, more_rejects, more_expiring, more_first_deleted, more_widened, more_widened_aside, more_widened_text, more_finished_skipped, more_defaults]))

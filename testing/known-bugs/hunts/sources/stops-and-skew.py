#!/usr/bin/env python3
"""Every way of reading a source that has stopped or is apart, odd names in advice, idle partitions, and files."""
import time
from operatorlib import files_source, parquet
from probes import encoded, run
from rig import bar, batch
from sinklib import records, sink


def stream(p, text, seconds=4):
    """Shows how a subscription goes."""
    sql = p.cluster.session(timeout=seconds)
    sql.query("SET statement_timeout = '3s'")
    p.say(text, "->", sql.refusal(text))


def stopped(p):
    p.source("s", "id int PRIMARY KEY, n int", envelope="upsert"), p.send("s", {"n": 1}, "1"), p.kafka.create("out")
    p.do("CREATE MATERIALIZED VIEW sv AS TABLE s", "CREATE INDEX si ON s (n)", "CREATE INDEX svi ON sv (n)", "CREATE VIEW sp AS TABLE sv", "CREATE TABLE st (id int, n int)")
    pin = p.show("SELECT pin_epoch()")[0]
    p.send("s", {"n": "x"}, "1"), p.send("s", {"n": 0}, "1"), p.stop("s"), time.sleep(1)
    p.show("TABLE s", "SELECT * FROM s WHERE n = 1", "SELECT id FROM sv WHERE n = 1", "SELECT * FROM sv WHERE id = 1", "SELECT count(*) FROM sv", "TABLE sp",
           "INSERT INTO st TABLE sv", "CREATE TABLE st2 AS TABLE sv", "COPY sv TO STDOUT", f"COPY sv TO 'file://{p.rig.folder}/sv.parquet' WITH (FORMAT parquet)",
           "CREATE MATERIALIZED VIEW sv2 AS SELECT sum(n) FROM sv", "TABLE sv2", "CREATE MATERIALIZED VIEW sv3 AS SELECT sum(n) FROM s", "TABLE sv3",
           "SELECT * FROM tidemark.relations WHERE name = 'sv'", "SELECT * FROM tidemark.incidents WHERE subject = 's'", "SELECT wait_for_offset('s', 0, 2)")
    stream(p, "SUBSCRIBE sv")
    later = p.show("SELECT pin_epoch()")[0]
    p.show(f"SET read_epoch = {pin}", "TABLE sv", f"SET read_epoch = {later}", "TABLE sv", "RESET read_epoch",
           "ALTER SOURCE s SET (missing_fields = '*')", "TABLE sv", "ALTER SOURCE s RESUME", "TABLE sv", "ALTER SOURCE s PAUSE", "TABLE sv", "TABLE s",
           "SELECT state, error FROM tidemark.sources WHERE name = 's'", "ALTER SOURCE s RESUME", "TABLE sv", "ALTER SOURCE s RESUME WITH (reject = '0:1')", "TABLE sv")
    time.sleep(2), p.show("TABLE sv", "SHOW CREATE SOURCE s")


def apart(p):
    for n in "ab":
        p.source(n, "id int PRIMARY KEY, n int", envelope="upsert"), p.send(n, {"n": 1}, "1"), p.do(f"CREATE MATERIALIZED VIEW {n}v AS TABLE {n}")
    p.do("CREATE TABLE at (x int)", "CREATE VIEW ap AS SELECT av.n - bv.n AS x FROM av JOIN bv USING (id)", "CREATE INDEX ai ON av (n)", "CREATE INDEX bi ON b (n)",
         "PREPARE q AS TABLE ap")
    p.do("ALTER SOURCE a PAUSE"), p.send("a", {"n": 2}, "1"), time.sleep(4), p.show("TABLE ap"), p.send("b", {"n": 2}, "1"), time.sleep(2)
    p.show("TABLE ap", "EXECUTE q", "SELECT (SELECT n FROM av WHERE id = 1), (SELECT n FROM bv WHERE id = 1)", "SELECT * FROM a, b", "TABLE av UNION ALL TABLE bv",
           "SELECT av.id FROM av, b WHERE av.n = 1 AND b.n = 2", "SELECT * FROM av WHERE EXISTS (SELECT FROM bv WHERE bv.id = av.id)",
           "SELECT * FROM av, LATERAL (SELECT n FROM bv WHERE bv.id = av.id LIMIT 1) x", "INSERT INTO at TABLE ap", "CREATE TABLE at2 AS TABLE ap", "TABLE at2", "COPY (TABLE ap) TO STDOUT",
           f"COPY (TABLE ap) TO 'file://{p.rig.folder}/ap.parquet' WITH (FORMAT parquet)", "BEGIN; DECLARE c CURSOR FOR TABLE ap; FETCH ALL c", "ROLLBACK",
           "BEGIN; CREATE TABLE at3 (x int); INSERT INTO at3 TABLE ap; COMMIT", "ROLLBACK", "TABLE at3", "INSERT INTO at VALUES ((TABLE ap))", "UPDATE at SET x = (TABLE ap)", "TABLE at",
           "BEGIN; SET LOCAL skew = 'allow'; TABLE ap; COMMIT", "TABLE ap", "SET skew = allow; CREATE TABLE at4 AS TABLE ap", "COPY (TABLE ap) TO STDOUT", "RESET ALL", "TABLE ap",
           "ALTER ROLE tidemark SET skew = 'allow'", "ALTER ROLE tidemark RESET skew")
    stream(p, "SUBSCRIBE ap")
    p.show("CREATE MATERIALIZED VIEW ab AS SELECT id, av.n AS x, bv.n AS y FROM av JOIN bv USING (id)", "TABLE ab", "TABLE ap", "ALTER MATERIALIZED VIEW ab SET (skew = 'allow')", "TABLE ab", "TABLE ap",
           "CREATE INDEX abi ON ab (x)", "SELECT * FROM ab WHERE x = 1", "SELECT * FROM ab WHERE x = 1 UNION ALL TABLE ab", "SELECT * FROM ab WHERE x = (SELECT max(x) FROM ab)",
           "CREATE MATERIALIZED VIEW ab2 AS SELECT sum(x) FROM ab", "SELECT * FROM ab, ab2", "SELECT * FROM ab JOIN at USING (x)",
           "CREATE MATERIALIZED VIEW ab3 AS SELECT * FROM ab WHERE x = (SELECT max(x) FROM ab)", "TABLE ab3")
    pin = p.show("SELECT pin_epoch()")[0]
    p.show(f"SET read_epoch = {pin}", "TABLE ap", "RESET read_epoch", "ALTER SOURCE a RESUME", "TABLE ap")


def names(p):
    p.do('CREATE SCHEMA "My $1"')
    for i, (name, bare) in enumerate([('"My $1"."a""b SET c"', 'a"b SET c'), ('"select"', "select"), ('"Ü\\x"', "Ü\\x"), ('"a.b"', "a.b")]):
        p.source(name, "id int", topic=f"n{i}"), p.do(f"CREATE MATERIALIZED VIEW nv{i} AS TABLE {name}")
        p.send(f"n{i}", {"id": "x"}), p.send(f"n{i}", {"id": 1})
        error = p.stop("My $1." + bare if i == 0 else bare)
        p.show(f"TABLE nv{i}", f"ALTER SOURCE {name} RESUME", f"ALTER SOURCE {name} RESUME WITH (reject = '0:9')")
        p.follow(error, 0, name), p.show(f"TABLE nv{i}")
    p.show("SELECT * FROM tidemark.incidents LIMIT 2", "SELECT name, error FROM tidemark.sources WHERE error <> ''")


def first_view(p):
    p.source("f", "id int"), p.send("f", {"id": 1}), p.send("f", {"id": "x"}), p.send("f", {"id": 2})
    error = p.show("CREATE MATERIALIZED VIEW fv AS TABLE f")
    p.show("SELECT state, error FROM tidemark.sources WHERE name = 'f'"), p.follow(error, 0, "f"), p.show("CREATE MATERIALIZED VIEW fv AS TABLE f", "TABLE fv")


def first_view_two(p):
    p.source("g", "id int", 2)
    for partition in 0, 1:
        for value in 1, "x", 2, "y", 3:
            p.send("g", {"id": value}, partition=partition)
    for _ in range(6):
        error = p.show("CREATE MATERIALIZED VIEW gv AS TABLE g")
        if not error:
            break
        p.follow(error, 0, "g")
    p.show("TABLE gv", "SELECT partition_id, event_offset FROM tidemark.rejected_events WHERE source = 'g'")


def two_stops(p):
    p.source("t", "id int"), p.send("t", {"id": 1}), p.do("CREATE MATERIALIZED VIEW tv AS SELECT count(*) FROM t")
    p.send("t", {"id": "x"}), p.send("t", {"id": 3000000000}), p.send("t", {"id": 2}), p.stop("t"), time.sleep(5)
    p.show("ALTER SOURCE t RESUME WITH (reject = '0:1')", "TABLE tv"), time.sleep(1), p.stop("t")
    p.show("ALTER SOURCE t ALTER COLUMN id TYPE bigint", "ALTER SOURCE t RESUME"), time.sleep(2), p.show("TABLE tv")


def files(p):
    folder = p.rig.folder / "lake"
    put = lambda name, value: p.do(f"COPY (SELECT {value} AS id) TO 'file://{folder}/{name}.parquet' WITH (FORMAT parquet)")
    folder.mkdir(), put(1, 1), put(2, 2), p.source("k", "id int")
    p.do(f"CREATE SOURCE l (id int) WITH (connector = 'files', url = 'file://{folder}/', format = 'parquet')", "CREATE MATERIALIZED VIEW lv AS TABLE l", "CREATE MATERIALIZED VIEW kv AS TABLE k",
         "CREATE MATERIALIZED VIEW lk AS TABLE l UNION ALL TABLE k")

    def look(what, seconds):
        time.sleep(seconds), p.send("k", {"id": 0}), time.sleep(1), p.say("--", what)
        p.show("SELECT sum(id) FROM lk", "SELECT count(*) FROM lv, kv", "SET max_staleness = '2s'; SELECT sum(id) FROM lv", "RESET max_staleness", "SELECT state, error FROM tidemark.sources WHERE name = 'l'")
    look("healthy", 1)
    (folder / "1.parquet").unlink(), look("a file has gone", 17)
    put(3, "'x'::text"), look("a bad value", 17)
    p.show("ALTER SOURCE l SET (on_error = 'reject')"), look("rejecting", 6)
    p.do("ALTER SOURCE l PAUSE"), look("paused", 15)


def windows(p):
    """Events behind a stop must move no watermark, and a stopped partition is not idle."""
    at = lambda minute, n=1: (None, encoded({"ts": f"2027-01-01T00:{minute:02}:00Z", "n": n}))
    p.source("w", "ts timestamptz, n int, WATERMARK FOR ts AS ts - INTERVAL '1 second'", 2, idle_after="2 seconds")
    p.kafka.append("w", batch([at(0)]), 0), p.kafka.append("w", batch([at(0)]), 1)
    p.do("CREATE MATERIALIZED VIEW wv AS SELECT window_start, sum(n) FROM TUMBLE(w, ts, INTERVAL '5 minutes') GROUP BY 1 EMIT ON WINDOW CLOSE")
    p.kafka.append("w", batch([at(1), at(2, 3000000000), at(3), at(20)]), 0), p.stop("w"), time.sleep(6)
    p.show("ALTER SOURCE w PAUSE", "TABLE wv", "ALTER SOURCE w ALTER COLUMN n TYPE bigint", "ALTER SOURCE w RESUME"), time.sleep(6), p.show("TABLE wv")


def builds(p):
    for n in "x", "y", "z":
        p.source(n, "id int"), p.send(n, {"id": 1})
    p.do("CREATE MATERIALIZED VIEW xv AS SELECT count(*) FROM x", "CREATE MATERIALIZED VIEW zv AS TABLE z")
    p.send("y", {"id": "x"}), p.send("y", {"id": 2}), p.send("z", {"id": "x"}), time.sleep(4), p.send("x", {"id": 1}), time.sleep(1)
    both = "CREATE OR REPLACE MATERIALIZED VIEW xv AS SELECT count(*) FROM (TABLE x UNION ALL TABLE {}) u".format
    p.show(both("y"), "TABLE xv", both("zv"), "TABLE xv", "CREATE OR REPLACE MATERIALIZED VIEW xv AS SELECT count(*) FROM z", "TABLE xv",
           "CREATE OR REPLACE MATERIALIZED VIEW xv AS SELECT count(*) FROM x", "CREATE INDEX ON zv (id)", "ALTER SOURCE z PAUSE", both("z"), "TABLE xv",
           "ALTER SOURCE z RESUME WITH (reject = '0:1')", "TABLE xv", "ALTER SOURCE y PAUSE", both("y"), "TABLE xv")


def sinks(p):
    for n in "m", "n":
        p.source(n, "id int"), p.send(n, {"id": 1}), p.kafka.create(n + "s")
    p.kafka.create("late")
    p.do("CREATE MATERIALIZED VIEW mv AS SELECT id, count(*) FROM m GROUP BY id", "CREATE MATERIALIZED VIEW nv AS SELECT id, count(*) FROM (TABLE m UNION ALL TABLE n) u GROUP BY id",
         sink(p.rig, "ms", "mv", key="id"), sink(p.rig, "ns", "nv", key="id"))
    sent = lambda: p.say({topic: [value for _, _, value in records(p.kafka, topic)] for topic in ("ms", "ns", "late")})
    p.kafka.append("m", batch([(None, encoded({"id": value})) for value in (2, 3, "x", 4)])), p.stop("m"), time.sleep(4), p.send("n", {"id": 9}), time.sleep(3), sent()
    p.show(sink(p.rig, "late", "mv", key="id")), time.sleep(4), sent(), p.show("SELECT name, state, error FROM tidemark.sinks", "ALTER SOURCE m PAUSE"), time.sleep(3), sent()
    p.show("ALTER SOURCE m RESUME WITH (reject = '0:3')"), time.sleep(5), sent()


def paused_files(p):
    folder = p.rig.folder / "paused"
    parquet(folder / "1.parquet", {"id": [1]}), p.source("pk", "id int")
    p.do(files_source("pf", "id int", folder), "CREATE MATERIALIZED VIEW pfv AS TABLE pf", "CREATE MATERIALIZED VIEW pu AS TABLE pf UNION ALL TABLE pk", "ALTER SOURCE pf PAUSE")
    parquet(folder / "2.parquet", {"id": [2]}), time.sleep(17), p.send("pk", {"id": 3}), time.sleep(2)
    p.show("TABLE pu", "SET max_staleness = '10s'; TABLE pfv", "RESET max_staleness", "ALTER SOURCE pf RESUME", "TABLE pu")


def later_source(p):
    """A source that is made after a pause, and a backfill, must not hide or fake a skew."""
    for n in "oa", "ob":
        p.source(n, "id int")
    p.send("oa", {"id": 1}), p.do("CREATE MATERIALIZED VIEW oav AS SELECT count(*) FROM oa", "ALTER SOURCE oa PAUSE"), p.send("oa", {"id": 2}), time.sleep(5), p.send("ob", {"id": 3})
    p.show("CREATE MATERIALIZED VIEW obv AS SELECT count(*) FROM ob", "SELECT * FROM oav, obv", "ALTER SOURCE ob PAUSE", "SELECT * FROM oav, obv",
           "CREATE MATERIALIZED VIEW oab AS SELECT oav.count FROM oav, obv", "TABLE oab", "SELECT * FROM oav, obv")


def both_paused(p):
    for n in "qa", "qb":
        p.source(n, "id int"), p.send(n, {"id": 1}), p.do(f"CREATE MATERIALIZED VIEW {n}v AS SELECT count(*) FROM {n}")
    p.do("ALTER SOURCE qa PAUSE; ALTER SOURCE qb PAUSE"), p.send("qa", {"id": 1}), p.send("qb", {"id": 1}), time.sleep(6)
    p.show("SELECT * FROM qav, qbv", "CREATE MATERIALIZED VIEW qab AS TABLE qa UNION ALL TABLE qb", "TABLE qab", "SELECT * FROM qav, qbv",
           "CREATE MATERIALIZED VIEW qab2 AS TABLE qav UNION ALL TABLE qbv", "TABLE qab2")


def dropped_views(p):
    p.source("d", "id int"), p.send("d", {"id": 1}), p.do("CREATE MATERIALIZED VIEW dv AS TABLE d"), p.send("d", {"id": "x"}), p.send("d", {"id": 2}), p.stop("d")
    p.show("DROP MATERIALIZED VIEW dv", "ALTER SOURCE d RESUME", "CREATE MATERIALIZED VIEW dv AS TABLE d", "ALTER SOURCE d RESUME WITH (reject = '0:1')", "CREATE MATERIALIZED VIEW dv AS TABLE d", "TABLE dv")


def to_stop(p):
    """A source that has rejected events gets the new default."""
    for n, options in ("r", {}), ("ru", {"envelope": "upsert"}):
        p.source(n, "id int" + " PRIMARY KEY" * bool(options) + ", n int", on_error="reject", **options)
        p.send(n, {"id": 1, "n": "x"}, "1"), p.send(n, {"id": 1, "n": 1}, "1"), p.do(f"CREATE MATERIALIZED VIEW {n}v AS TABLE {n}")
        p.show(f"ALTER SOURCE {n} SET (on_error = 'stop')", f"CREATE MATERIALIZED VIEW {n}v2 AS SELECT sum(n) FROM {n}", f"TABLE {n}v2", f"DROP MATERIALIZED VIEW {n}v, {n}v2",
               f"CREATE MATERIALIZED VIEW {n}v AS TABLE {n}", f"TABLE {n}v")


def added_column(p):
    """Earlier events do not fit a later column."""
    p.source("c", "id int"), p.send("c", {"id": 1, "n": "x"}), p.do("CREATE MATERIALIZED VIEW cv AS TABLE c")
    p.show("ALTER SOURCE c ADD COLUMN n int", "CREATE MATERIALIZED VIEW cv2 AS TABLE c", "TABLE cv2"), p.send("c", {"id": 2, "n": "x"}), p.follow(p.stop("c"), 0, "c"), p.show("TABLE cv", "TABLE cv2")
    p.show("CREATE MATERIALIZED VIEW cv3 AS SELECT id FROM c", "TABLE cv3")


def recreated_topic(p):
    """Offsets that were rejected by name belong to the events that had them."""
    p.source("e", "id int"), p.do("CREATE MATERIALIZED VIEW ev AS TABLE e"), p.send("e", {"id": 3000000000}), p.follow(p.stop("e"), 0, "e"), p.send("e", {"id": 1})
    p.show("ALTER SOURCE e ALTER COLUMN id TYPE bigint", "CREATE MATERIALIZED VIEW ev2 AS SELECT sum(id) FROM e", "TABLE ev2")
    text = p.show("SHOW CREATE SOURCE e")[0]
    p.show(text.replace("public.e", "e2"), "CREATE OR REPLACE MATERIALIZED VIEW ev AS TABLE e2", "TABLE ev", p.rig.source("e3", "id int", topic="e", rejected_offsets="0:1"))


def check(rig):
    rig.start_broker()
    run(rig, rig.cluster().up("--nodes", 1, "--shards", 4, "--no-warm-up", memory="2g"), [stopped, apart, names, first_view, first_view_two, two_stops, files, windows, builds, dropped_views, to_stop, added_column, recreated_topic,
         sinks, paused_files, later_source, both_paused])


bar(check)

"""Names, texts and sinks' keys of 0.6.0 go through an upgrade, and the marks' advice is followed."""
import time
from rig import bar
from sinklib import drained, sink
from topics import attempt, held


def check(rig):
    rig.start_broker()
    cluster, kafka = rig.cluster().switch_to(rig.release("0.6.0")), rig.producer()
    sql = cluster.up("--nodes", 1, "--shards", 8, "--no-warm-up").session()
    for topic in ("one", "two", "shared", "sound", "misread"):
        kafka.create(topic)
    kafka.send("one", None, b'{"id": "x"}'), kafka.send("one", None, b'{"id": 1}'), kafka.send("two", None, b'{"id": 2}')
    for text in ["CREATE SCHEMA shop; CREATE SCHEMA own", rig.source('"shop.items"', "id int", topic="one"), 'CREATE MATERIALIZED VIEW "shop.v" AS TABLE "shop.items"',
                 "CREATE TABLE o (id int PRIMARY KEY, p numeric); CREATE TABLE shop.o (id int PRIMARY KEY)", "INSERT INTO o VALUES (1, 1.0), (2, 1.00); INSERT INTO shop.o VALUES (1)",
                 "CREATE MATERIALIZED VIEW misread_v AS SELECT id FROM public.o WHERE NOT EXISTS (SELECT FROM shop.o AS o WHERE o.id = public.o.id)",
                 "CREATE MATERIALIZED VIEW aliased AS SELECT public.o.id FROM public.o AS o", "CREATE VIEW rolled AS SELECT public.o.id, count(*) FROM o GROUP BY ROLLUP (public.o.id)",
                 "CREATE FUNCTION own.upper(x text) RETURNS text LANGUAGE sql RETURN 'own'", "SET search_path = own, public, pg_catalog",
                 "CREATE MATERIALIZED VIEW public.called AS SELECT upper(id::text) FROM o", "CREATE MATERIALIZED VIEW public.uncalled AS SELECT lower(id::text) FROM o", "RESET search_path",
                 "CREATE FUNCTION gone(x int) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM public.o WHERE NOT EXISTS (SELECT FROM shop.o AS o WHERE o.id = public.o.id)'",
                 "CREATE MATERIALIZED VIEW g AS SELECT p, count(*) FROM o GROUP BY p, p::text", "CREATE MATERIALIZED VIEW h AS SELECT p, count(*) FROM o GROUP BY p",
                 sink(rig, "shared", "g", key="p"), sink(rig, "sound", "h", key="p"), sink(rig, "misread", "misread_v", key="id")]:
        if error := sql.refusal(text):
            print(text, error)
    time.sleep(3)
    sql = cluster.switch_to().up().session()
    for text in ["TABLE tidemark.marks", "SELECT name, state, error FROM tidemark.sinks", rig.source("shop.items", "id int", topic="two"), "CREATE MATERIALIZED VIEW shop.v AS TABLE shop.items",
                 'TABLE "shop.v"', "TABLE shop.v", "SELECT source, event_offset FROM tidemark.rejected_events", "SELECT * FROM tidemark.source_offsets", "SELECT wait_for_offset('\"shop.items\"', 0, 1)",
                 "SELECT gone(1)", "DROP SOURCE shop.items CASCADE", "SELECT source, event_offset FROM tidemark.rejected_events"]:
        attempt(sql, text)
    for name in ("misread_v", "aliased", "called", "uncalled"):
        attempt(sql, f"TABLE {name}")
        shown = sql.query(f"SHOW CREATE MATERIALIZED VIEW {name}")[0]
        print(shown), attempt(sql, shown.replace("CREATE", "CREATE OR REPLACE", 1)), attempt(sql, f"TABLE {name}")
    attempt(sql, "TABLE rolled"), attempt(sql, "CREATE OR REPLACE MATERIALIZED VIEW h AS SELECT p, count(*) FROM o WHERE id > 0 GROUP BY p")
    drained(sql, "misread", 8), print(held(kafka, "misread")), attempt(sql, "SELECT name, state, error FROM tidemark.sinks"), attempt(sql, "DROP SINK shared")


bar(check)

"""Widens columns under sinks as the manual says, and changes keys that have several forms. Each topic must add up."""
import json, time
from operatorlib import answer, small
from rig import bar
from sinklib import drained, records, sink, status
from topics import appended, attempt, compare, held


def check(rig):
    rig.start_broker()
    cluster, kafka = small(rig), rig.producer()
    sql = cluster.session(timeout=40)

    def send(topic, key=None, **event):
        return kafka.send(topic, key and json.dumps(key).encode(), json.dumps(event).encode() if event else None)

    def begin(n, columns, view=None, upserts=False, **options):
        print(n, flush=True)
        kafka.create(n), kafka.create(n + "_out")
        sql.query(rig.source(n, columns, **({"envelope": "upsert"} if upserts else {})))
        sql.query(f"CREATE MATERIALIZED VIEW {n}_v AS " + (view or "TABLE {}").format(n))
        relation = f"{n}_v" if view else n
        sql.query(sink(rig, n + "_out", relation, parallelism=2, **options))
        for i in (1, 2, 3):
            send(n, {"id": i} if upserts else None, id=i, v=i)
        sql.query(f"SELECT wait_for_offset('{n}', 0, 2)"), drained(sql, n + "_out")
        again = sink(rig, n + "_out", relation, snapshot="false", **options)

        def widen(change):
            attempt(sql, f"BEGIN; DROP SINK {n}_out; ALTER SOURCE {n} ALTER COLUMN {change}; {again}; COMMIT"), sql.refusal("ROLLBACK")
        return widen

    def end(n, read=held):
        time.sleep(2), drained(sql, n + "_out", 10), print("  ", status(sql, n + "_out"))
        compare(n, read(kafka, n + "_out"), sql.read(f"TABLE {n}_v"))

    for n, view, options, read in (("stopped", None, {"envelope": "append"}, appended), ("stopped_view", "SELECT id, max(v) FROM {} GROUP BY 1", {"key": "id"}, held)):
        widen = begin(n, "id int, v int", view, **options)
        send(n, id=4, v=3_000_000_000), time.sleep(3)
        print(answer(sql, f"SELECT state, error FROM tidemark.sources WHERE name = '{n}'"))
        widen("v TYPE bigint")
        if "stopped" in str(answer(sql, f"SELECT state FROM tidemark.sources WHERE name = '{n}'")):
            attempt(sql, f"ALTER SOURCE {n} PAUSE"), widen("v TYPE bigint")
        attempt(sql, f"ALTER SOURCE {n} RESUME")
        attempt(sql, f"SHOW CREATE SOURCE {n}")
        try:
            end(n, read)
        except Exception as error:
            print("FAILED:", error)
    widen = begin("trimmed", "id int, v int", envelope="append")
    kafka.delete_before("trimmed", 2), widen("v TYPE bigint"), send("trimmed", id=4, v=4), end("trimmed", appended)
    widen = begin("halves", "id int, v int", "SELECT id, max(v) / 2 AS half FROM {} GROUP BY 1", key="id")
    widen("v TYPE numeric"), end("halves")
    widen = begin("wide_key", "id int PRIMARY KEY, v int", upserts=True, key="id")
    widen("id TYPE numeric(14, 2)"), send("wide_key", {"id": 1}), end("wide_key"), print(records(kafka, "wide_key_out"))
    for n, (kind, one, other) in enumerate((("numeric", "1.0", "1.00"), ("float8", "0", "-0"), ("interval", "1 day", "24 hours"), ("jsonb", "[1.0]", "[1.00]"), ("numeric[]", "{1.0}", "{1.00}"))):
        kafka.create(f"k{n}")
        if sql.refusal(f"CREATE TABLE t{n} (id int PRIMARY KEY, k {kind})"):
            continue
        sql.query(f"CREATE MATERIALIZED VIEW g{n} AS SELECT k, count(*) FROM t{n} GROUP BY 1")
        sql.query(sink(rig, f"k{n}", f"g{n}", key="k", max_backlog="1kB", parallelism=1))
        sql.query(f"INSERT INTO t{n} VALUES (1, '{one}')"), sql.query(f"UPDATE t{n} SET k = '{other}'"), sql.query(f"DELETE FROM t{n}")
        drained(sql, f"k{n}"), compare(kind, held(kafka, f"k{n}"), [])
    sql.query("CREATE TABLE a (id int PRIMARY KEY, p numeric, f float8, i interval, b bigint); CREATE TABLE c (p numeric PRIMARY KEY, w int); CREATE TABLE d (s text PRIMARY KEY); CREATE TABLE e (b bigint PRIMARY KEY)")
    sql.query("INSERT INTO a VALUES (1, 1.0, 0, '1 day', 1), (2, 1.00, '-0', '24 hours', 1), (3, 2, 9007199254740992, '1 mon', 2), (4, 2.0, 1, '30 days', 2);"
              "INSERT INTO c VALUES (1, 1), (2, 2); INSERT INTO d VALUES ('1.0'), ('1.00'), ('1'); INSERT INTO e VALUES (9007199254740992), (9007199254740993)")
    kafka.create("keys")
    for n, text in enumerate(["SELECT p AS k FROM a GROUP BY p, p / 3", "SELECT p AS k FROM a GROUP BY p, scale(p)", "SELECT p AS k FROM a GROUP BY p, CASE WHEN p > 0 THEN p::text END",
                              "SELECT p AS k FROM a GROUP BY p, coalesce(p, 0)::text", "SELECT i AS k FROM a GROUP BY i, extract(day FROM i)", "SELECT f AS k FROM a GROUP BY f, atan2(f, -1)",
                              "SELECT a.id AS k FROM a JOIN e ON a.f = e.b", "SELECT a.id AS k FROM a JOIN d ON a.p = d.s::numeric", "SELECT a.id AS k FROM a JOIN c USING (p)",
                              "SELECT c.p AS k FROM c JOIN (SELECT p, p::text FROM a GROUP BY 1, 2) x USING (p)", "SELECT p AS k FROM (SELECT DISTINCT p, p::text FROM a) x",
                              "SELECT p AS k FROM a GROUP BY p, p::int", "SELECT f AS k FROM a GROUP BY f, f * 2", "SELECT c.p AS k FROM c JOIN d ON c.p::text = d.s",
                              "SELECT a.id AS k FROM a JOIN d ON a.p::text = d.s", "SELECT p AS k FROM a WHERE p::text = '1.0' GROUP BY p UNION ALL SELECT p FROM a WHERE p::text = '1.00' GROUP BY p"]):
        if not (error := sql.refusal(f"CREATE MATERIALIZED VIEW q{n} AS {text}")):
            error = sql.refusal(sink(rig, f"q{n}_out", f"q{n}", key="k", topic="keys", shared_topic="true", parallelism=1))
        print(text, "->", error and error.code, "shared keys:", answer(sql, f"SELECT k FROM q{n} GROUP BY 1 HAVING count(*) > 1"), flush=True)


bar(check)

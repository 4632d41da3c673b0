"""Drops sinks and hands their topics over in many ways, and compares each topic with its relation."""
import sys, time
from operatorlib import small
from rig import bar
from sinklib import drained, records, sink, status
from topics import appended, attempt, compare, held


def check(rig):
    rig.start_broker()
    cluster, kafka = small(rig), rig.producer()
    sql = cluster.session(timeout=40)

    def begin(n, key="id", columns="id int PRIMARY KEY, v int", view="SELECT id, v FROM {}", **options):
        print(n, flush=True)
        kafka.create(n)
        sql.query(f"CREATE TABLE t_{n} ({columns})")
        sql.query(f"INSERT INTO t_{n} SELECT i, i FROM generate_series(1, 5) i")
        sql.query(f"CREATE MATERIALIZED VIEW v_{n} AS " + view.format(f"t_{n}"))
        sql.query(sink(rig, n, f"v_{n}", key=key, parallelism=2, **options))
        drained(sql, n)
        return sink(rig, n, f"v_{n}", key=key, snapshot="false", parallelism=2, **options)

    def end(n):
        drained(sql, n, 10)
        print("  ", status(sql, n))
        compare(n, held(kafka, n), sql.read(f"TABLE v_{n}"))

    def write_before(n):
        again = begin(n)
        attempt(sql, f"BEGIN; UPDATE t_{n} SET v = 9; DROP SINK {n}; {again}; COMMIT")

    def write_between(n):
        again = begin(n)
        attempt(sql, f"BEGIN; DROP SINK {n}; UPDATE t_{n} SET v = 9; {again}; COMMIT")

    def write_after(n):
        again = begin(n)
        attempt(sql, f"BEGIN; DROP SINK {n}; {again}; UPDATE t_{n} SET v = 9; COMMIT")

    def truncate(n):
        again = begin(n)
        attempt(sql, f"BEGIN; DROP SINK {n}; TRUNCATE t_{n}; INSERT INTO t_{n} VALUES (7, 7); {again}; COMMIT")

    def large_write(n):
        again = begin(n)
        attempt(sql, f"BEGIN; INSERT INTO t_{n} SELECT i, i FROM generate_series(6, 150000) i; DROP SINK {n}; {again}; COMMIT")

    def replace(n):
        again = begin(n)
        attempt(sql, f"BEGIN; DROP SINK {n}; CREATE OR REPLACE MATERIALIZED VIEW v_{n} AS SELECT id, v::bigint * 2 AS v FROM t_{n} WHERE id > 2; {again}; COMMIT")

    def replace_first(n):
        again = begin(n)
        attempt(sql, f"BEGIN; CREATE OR REPLACE MATERIALIZED VIEW v_{n} AS SELECT id, v, 1 AS w FROM t_{n} WHERE id > 2; DROP SINK {n}; {again}; COMMIT")

    def replace_last(n):
        again = begin(n)
        attempt(sql, f"BEGIN; DROP SINK {n}; {again}; CREATE OR REPLACE MATERIALIZED VIEW v_{n} AS SELECT id, v FROM t_{n} WHERE id > 2; COMMIT")

    def new_key(n):
        again = begin(n)
        attempt(sql, f"BEGIN; DROP SINK {n}; " + again.replace("key = 'id'", "key = 'id, v'") + "; COMMIT")
        sql.query(f"DELETE FROM t_{n} WHERE id = 1")

    def wider_key(n):
        again = begin(n)
        attempt(sql, f"BEGIN; DROP SINK {n}; ALTER TABLE t_{n} ALTER id TYPE numeric(14, 2); {again}; COMMIT")
        sql.query(f"DELETE FROM t_{n} WHERE id = 1")

    def renamed_key(n):
        again = begin(n)
        attempt(sql, f"BEGIN; DROP SINK {n}; ALTER MATERIALIZED VIEW v_{n} RENAME COLUMN id TO k; " + again.replace("key = 'id'", "key = 'k'") + "; COMMIT")
        sql.query(f"DELETE FROM t_{n} WHERE id = 1")

    def twice(n):
        again = begin(n)
        for i in range(4):
            attempt(sql, f"BEGIN; DROP SINK {n}; {again}; COMMIT; UPDATE t_{n} SET v = v + 1 WHERE id = {i + 1}".replace("= '2'", f"= '{i + 1}'"))

    def other_progress(n):
        again = begin(n)
        attempt(sql, f"BEGIN; DROP SINK {n}; {again[:-1]}, progress_topic = 'other_progress'); COMMIT; UPDATE t_{n} SET v = 0")

    def emptied(n):
        again = begin(n)
        sql.query(f"DROP SINK {n}")
        fresh = again.replace("'false'", "'true'")
        attempt(sql, fresh)
        kafka.delete_before(n, kafka.send(n, b"x", b"x") + 1)
        attempt(sql, fresh)
        drained(sql, n, 10), print(status(sql, n))
        raise StopIteration

    def paused_in_it(n):
        again = begin(n)
        sql.query(f"ALTER SINK {n} PAUSE"), sql.query(f"UPDATE t_{n} SET v = 0")
        attempt(sql, f"BEGIN; DROP SINK {n}; {again}; COMMIT")
        sql.refusal("ROLLBACK")
        attempt(sql, f"BEGIN; ALTER SINK {n} RESUME; DROP SINK {n}; {again}; COMMIT")
        sql.refusal("ROLLBACK")
        attempt(sql, f"ALTER SINK {n} RESUME")

    def mistyped_successor(n):
        again = begin(n)
        attempt(sql, f"BEGIN; DROP SINK {n}; {again.replace(rig.brokers, f'127.0.0.1:{next(rig.spare_ports)}')}; COMMIT; UPDATE t_{n} SET v = 0")
        attempt(sql, f"ALTER SINK {n} SET (brokers = '{rig.brokers}')")

    def failed_view(n):
        begin(n, view="SELECT id, 60 / v AS v FROM {}")
        sql.query(f"UPDATE t_{n} SET v = 0 WHERE id = 1"), sql.query(f"UPDATE t_{n} SET v = 6 WHERE id = 2")
        print(status(sql, n))
        attempt(sql, f"DROP SINK {n}")
        sql.query(f"UPDATE t_{n} SET v = 1 WHERE id = 1")

    def folded_replacement(n):
        begin(n, max_backlog="1kB")
        sql.query(f"ALTER SINK {n} PAUSE")
        for i in range(10):
            sql.query(f"INSERT INTO t_{n} SELECT i, {i} FROM generate_series(1, 300) i ON CONFLICT (id) DO UPDATE SET v = excluded.v")
        time.sleep(2), print(status(sql, n))
        attempt(sql, f"CREATE OR REPLACE MATERIALIZED VIEW v_{n} AS SELECT id, v + 1 AS v FROM t_{n} WHERE id % 2 = 0")
        attempt(sql, f"TRUNCATE t_{n}; INSERT INTO t_{n} SELECT i, i FROM generate_series(200, 400) i")
        attempt(sql, f"CREATE OR REPLACE MATERIALIZED VIEW v_{n} AS SELECT id, v + 2 AS v FROM t_{n} WHERE id % 3 = 0")
        attempt(sql, f"ALTER SINK {n} RESUME")

    def two_of_a_topic(n):
        again = begin(n, view="SELECT id, v FROM {} WHERE id < 100")
        sql.query(f"CREATE MATERIALIZED VIEW w_{n} AS SELECT id, v FROM t_{n} WHERE id >= 100")
        other = sink(rig, f"{n}2", f"w_{n}", key="id", topic=n, snapshot="false")
        sql.query(other)
        attempt(sql, f"BEGIN; DROP SINK {n}; DROP SINK {n}2; {again}; {other}; COMMIT; UPDATE t_{n} SET v = 0")

    def append_write(n):
        print(n)
        kafka.create(n), kafka.create("ev")
        sql.query(rig.source("ev", "id int, v int"))
        sql.query(f"CREATE MATERIALIZED VIEW v_{n} AS SELECT * FROM ev WHERE id > 2")
        sql.query(sink(rig, n, f"v_{n}", envelope="append"))
        for i in range(6):
            kafka.send("ev", None, b'{"id": %d, "v": 1}' % i)
        time.sleep(2)
        attempt(sql, f"BEGIN; DROP SINK {n}; CREATE OR REPLACE MATERIALIZED VIEW v_{n} AS SELECT * FROM ev; " + sink(rig, n, f"v_{n}", envelope="append", snapshot="false") + "; COMMIT")
        drained(sql, n), compare(n, appended(kafka, n), sql.read(f"TABLE v_{n}"))
        raise StopIteration

    def cascade_write(n):
        begin(n)
        attempt(sql, f"BEGIN; UPDATE t_{n} SET v = 9; DROP SINK {n}; COMMIT")
        time.sleep(2), print(records(kafka, n)[-1])
        raise StopIteration

    for probe in (write_before, write_between, write_after, truncate, replace, replace_first, replace_last, new_key, wider_key, renamed_key, twice, other_progress,
                  emptied, paused_in_it, mistyped_successor, failed_view, folded_replacement, two_of_a_topic, append_write, cascade_write, large_write):
        if probe.__name__ in sys.argv or len(sys.argv) == 1:
            try:
                probe(probe.__name__), sql.refusal("ROLLBACK"), end(probe.__name__)
            except StopIteration:
                pass
            except Exception as error:
                print("FAILED:", probe.__name__, repr(error), flush=True)
                sql = cluster.session(timeout=40)


bar(check)

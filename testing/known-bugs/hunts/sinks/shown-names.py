"""Renames and moves what views read, and compares each view with a copy that is made from its SHOW CREATE."""
from operatorlib import answer, small
from rig import bar
from topics import attempt

VIEWS = [
    "SELECT a.o.id FROM a.o, b.o WHERE a.o.id = b.o.id",
    "SELECT a.o.* FROM a.o WHERE NOT EXISTS (SELECT FROM b.o WHERE o.id = a.o.id)",
    "SELECT o.id FROM a.o WHERE EXISTS (SELECT FROM p WHERE p.id = o.id)",
    "SELECT o.id FROM a.o WHERE o.id IN (SELECT p.id FROM b.p p WHERE p.v < o.v)",
    "WITH o AS (SELECT id + 1 AS id FROM b.o) SELECT a.o.id FROM a.o WHERE EXISTS (SELECT FROM o WHERE o.id = a.o.id)",
    "WITH p AS (SELECT 3 AS id) SELECT o.id FROM o JOIN p USING (id)",
    "SELECT a.o.id, count(*) FROM a.o, b.o GROUP BY ROLLUP (a.o.id) ORDER BY a.o.id",
    "SELECT a.o.id, x.n FROM a.o, LATERAL (SELECT count(*) AS n FROM b.o WHERE b.o.id < a.o.id) x",
    "SELECT a.o.id, sum(b.o.v) OVER (PARTITION BY a.o.v ORDER BY b.o.id) FROM a.o JOIN b.o ON a.o.id = b.o.id",
    "SELECT DISTINCT ON (o.v) o.id FROM a.o ORDER BY o.v, o.id",
    "SELECT to_jsonb(o) AS j FROM a.o",
    "SELECT to_jsonb(o) AS j FROM a.o WHERE EXISTS (SELECT FROM b.o WHERE b.o.id = a.o.id)",
    "SELECT to_jsonb(a.o.*) AS j FROM a.o, b.o",
    "SELECT id FROM a.o UNION ALL SELECT o.id FROM b.o",
    "SELECT a.o.id FROM a.o WHERE EXISTS (SELECT FROM generate_series(1, 2) o WHERE o = a.o.id)",
    "SELECT a.o.id FROM a.o WHERE EXISTS (SELECT FROM unnest(ARRAY[1, 2]) AS o(id) WHERE o.id = a.o.id)",
    "SELECT a.o.id FROM a.o WHERE EXISTS (SELECT FROM (b.o JOIN b.p USING (id)) AS o WHERE o.id = a.o.id)",
    "SELECT O.id FROM A.O WHERE EXISTS (SELECT FROM B.\"o\" WHERE tidemark.A.o.ID = \"o\".id)",
    "SELECT (SELECT max(o.id) FROM b.o) + o.id AS n FROM a.o",
    "SELECT p.id FROM a.p WHERE EXISTS (SELECT FROM b.o WHERE o.id = p.id)",
    "SELECT id FROM (TABLE a.o) o WHERE id IN (SELECT o.id FROM b.o)",
    "SELECT o.id FROM ONLY a.o",
    "SELECT f(o.id), upper('a') FROM o",
]
STEPS = ["SELECT", "ALTER TABLE a.o RENAME TO x", "ALTER TABLE b.o RENAME TO x", "ALTER TABLE a.x ADD COLUMN w int", "ALTER TABLE a.p RENAME TO o",
         "ALTER TABLE a.x RENAME TO p", "ALTER TABLE b.x SET SCHEMA public", "ALTER TABLE x RENAME TO \"a.o\"", "ALTER SCHEMA a RENAME TO c", "ALTER SCHEMA b RENAME TO a",
         "ALTER TABLE c.p RENAME COLUMN v TO o", "ALTER TABLE c.p RENAME TO renamed_1"]


def check(rig):
    sql = small(rig).session()
    sql.query("CREATE SCHEMA a; CREATE SCHEMA b")
    for n, table in enumerate(("a.o", "b.o", "a.p", "b.p")):
        sql.query(f"CREATE TABLE {table} (id int PRIMARY KEY, v int)"), sql.query(f"INSERT INTO {table} SELECT i, i % 3 + {3 - n} FROM generate_series({1 + n}, {5 + n}) i")
    sql.query("CREATE FUNCTION a.f(x int) RETURNS int LANGUAGE sql RETURN x + 1; CREATE FUNCTION a.upper(x text) RETURNS text LANGUAGE sql RETURN 'own'")
    sql.query("SET search_path = a, pg_catalog")
    made = {n: answer(sql, f"TABLE public.v{n}") for n, text in enumerate(VIEWS) if attempt(sql, f"CREATE VIEW public.v{n} AS {text}") == []}
    sql.query("RESET search_path")
    for step in STEPS:
        attempt(sql, step)
        for n, rows in made.items():
            shown = sql.query(f"SHOW CREATE VIEW v{n}")[0]
            copy = sql.refusal(shown.replace(f"public.v{n} ", "public.copy_of ", 1)) or answer(sql, "TABLE copy_of")
            if not (copy == rows == answer(sql, f"TABLE v{n}")):
                print("BROKE:", shown, str(rows)[:70], str(copy)[:90], str(answer(sql, f"TABLE v{n}"))[:70], flush=True)
            sql.query("DROP VIEW IF EXISTS copy_of")
    for text in ["UPDATE c.o SET v = c.o.v + 1 WHERE c.o.id = 3 RETURNING c.o.*", "DELETE FROM c.o USING a.p WHERE c.o.id = a.p.id AND false RETURNING c.o.id",
                 "INSERT INTO c.o VALUES (3, 1) ON CONFLICT (id) DO UPDATE SET v = c.o.v + excluded.v WHERE c.o.v > 0 RETURNING c.o.v",
                 "SELECT public.v0.id FROM v0", "SELECT pg_catalog.pg_class.relname FROM pg_class LIMIT 1", "SELECT tidemark.sinks.name FROM tidemark.sinks",
                 "SELECT information_schema.tables.table_name FROM information_schema.tables LIMIT 1", "SELECT c.o.id FROM c.o JOIN a.p USING (id) FOR UPDATE OF o",
                 "PREPARE p1(jsonb) AS SELECT $1", "EXECUTE p1('1')", "PREPARE p2(int, float8, text, numeric, bigint) AS SELECT $1, $2, $3, $4, $5",
                 "EXECUTE p2(-2.5, -0.0, 1e3, 1e-3, 9223372036854775807)", "EXECUTE p2(+1, 1e308, .50, 0x10, 1_000)", "EXECUTE p2(1, 2, 3, 4, 5, 6)", "EXECUTE p2(1)", "EXECUTE p2(true, 1, true, 1, 1)",
                 "PREPARE p3(oid) AS SELECT $1", "EXECUTE p3(5)", "PREPARE p4(regclass) AS SELECT $1", "EXECUTE p4(1259)", "PREPARE p5 AS SELECT 1 LIMIT $1", "EXECUTE p5(1)",
                 "PREPARE p6(name, char(3)) AS SELECT $1, $2", "EXECUTE p6(5, 007)", "SELECT name FROM tidemark.relations WHERE name LIKE '%.o%'"]:
        attempt(sql, text)


bar(check)

"""Sends statements that differ only in a literal, as drivers without parameters do, so that a gateway makes a parameter of it. Prints what differs from PostgreSQL 15.

From the project's folder: PYTHONPATH=testing/known-bugs python3 testing/known-bugs/hunts/clients/varying-literals.py
"""
from debeziumlib import postgres
from rig import SqlError, bar

NUMBERS = ["1", "2", "0", "007", "2147483647", "2147483648", "9223372036854775807", "9223372036854775808", "1.5", "2.5", "1.50", "0.1", "1e2", "3", "1"]
TEXTS = ["'1'", "'2'", "'01'", "'ab'", "'ab '", "'a%'", "''", "'it''s'", "'2027-01-04'", "'2027-01-05 10:00+02'", "'1 day'", "'24 hours'", "'{1,2}'", "'day'", "'month'", "'Asia/Tokyo'", "'0.1'", "'1'"]
ANY = ["SELECT %", "SELECT pg_typeof(%)::text", "SELECT %::text", "SELECT %::varchar(1)", "SELECT concat(%, id) FROM t ORDER BY id", "SELECT to_jsonb(coalesce(%, %))", "SELECT % = %",
       "SELECT id FROM t ORDER BY id LIMIT %", "SELECT id FROM t ORDER BY id OFFSET %", "SELECT lag(id, %) OVER (ORDER BY id) FROM t ORDER BY id",
       "SELECT sum(id) OVER (ORDER BY id ROWS % PRECEDING) FROM t ORDER BY id", "SELECT ARRAY[%, %]", "SELECT % UNION SELECT % ORDER BY 1", "SELECT count(DISTINCT %) FROM t"] + [
    shape.replace("@", column) for column in "k b r n s c d z i j".split() for shape in (
        "SELECT id FROM t WHERE @ = % ORDER BY id", "SELECT id FROM t WHERE @ IN (%, %) ORDER BY id", "SELECT id FROM t WHERE @ BETWEEN % AND % ORDER BY id", "SELECT @ + % FROM t ORDER BY id",
        "SELECT coalesce(@, %) FROM t ORDER BY id", "SELECT CASE WHEN id = 1 THEN % ELSE @ END FROM t ORDER BY id", "SELECT nullif(@, %) FROM t ORDER BY id",
        "SELECT @ || % FROM t ORDER BY id", "UPDATE u SET @ = % WHERE id = 1 RETURNING @")]
FOR_NUMBERS = ["SELECT -%", "SELECT - % ::text", "SELECT -% / 2", "SELECT -% ^ 2", "SELECT id, -id FROM t ORDER BY %", "SELECT id, -id FROM t ORDER BY (%)", "SELECT id / 2, id / 3 FROM t GROUP BY %, 1, 2 ORDER BY 1, 2",
               "SELECT DISTINCT ON (%) id / 9, id / 8 FROM t", "SELECT id / %, count(*) FROM t GROUP BY id / % ORDER BY 1", "SELECT n::numeric(9, %) FROM t ORDER BY id", "SELECT s::char(%) FROM t WHERE false",
               "SELECT round(n, %) FROM t WHERE % < 9 ORDER BY id", "SELECT j -> % FROM t ORDER BY id", "SELECT (ARRAY[4, 5])[%]", "SELECT id * % FROM t ORDER BY id", "SELECT i * % FROM t ORDER BY id",
               "SELECT id FROM t WHERE id > -% ORDER BY id", "SELECT id FROM t WHERE r < % ORDER BY id", "SELECT CASE WHEN id > 9 THEN id / % END FROM t", "SELECT %::real::float8", "SELECT %::int"]
FOR_TEXTS = ["SELECT id FROM t WHERE s LIKE % ORDER BY id", "SELECT id FROM t WHERE c LIKE % ORDER BY id", "SELECT date_trunc(%, z) FROM t ORDER BY id", "SELECT z AT TIME ZONE % FROM t ORDER BY id", "SELECT interval %",
             "SELECT interval % hour", "SELECT date %", "SELECT j -> % FROM t ORDER BY id", "SELECT id FROM t WHERE id = ANY (%) ORDER BY id", "SELECT id FROM t WHERE s ~ % ORDER BY id",
             "SELECT extract(% FROM z) FROM t ORDER BY id", "SELECT string_agg(s, % ORDER BY id) FROM t", "SELECT %\n'x'", "SELECT E%", "SELECT z - % FROM t ORDER BY id", "SELECT to_char(z, %) FROM t ORDER BY id"]


def outcome(session, sql):
    try:
        return session.query(sql)
    except SqlError as error:
        return "error " + error.code


def check(rig):
    server, sql = postgres(rig)[1], rig.cluster().up("--nodes", 1, "--shards", 2, "--no-warm-up").session()
    for session in server, sql:
        for table in "tu":
            session.query(f"CREATE TABLE {table} (id int PRIMARY KEY, k int, b bigint, r real, n numeric(9, 1), s text, c char(3), d date, z timestamptz, i interval, j jsonb)")
            session.query(f"""INSERT INTO {table} VALUES (1, 1, 2147483648, 0.1, 1.5, 'ab', 'ab', '2027-01-04', '2027-01-04', '1 day', '[7, 8]'),
                              (2, 2, 2, 1.5, 2, '1', '1', '2027-01-05', '2027-01-05 08:00', '2 s', '{{"1": 2}}'); INSERT INTO {table} (id) VALUES (3)""")
    statements = [shape.replace("%", value) for shapes, values in ((ANY + FOR_NUMBERS, NUMBERS), (ANY + FOR_TEXTS, TEXTS)) for shape in shapes for value in values]
    for statement in statements:
        right, got = outcome(server, statement), outcome(sql, statement)
        if right != got and isinstance(got, list):
            print(statement, "gives", got, "and in PostgreSQL", right, flush=True)
    return f"{len(statements)} statements"


bar(check)

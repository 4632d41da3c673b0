#!/usr/bin/env python3
"""A user's random transactions of DDL, grants and writes, each run alone and then beside unrelated grants and new tables.

    PYTHONPATH=testing/known-bugs python3 testing/known-bugs/hunts/transactions-beside-grants.py SEED SECONDS [PORT]

The second run has its steps judged again under other ids. A third commits each statement by itself, and shows which ones are possible.
Right: all three leave the same relations, options, rights and rows. With PORT it uses a cluster that is running.
"""
import collections, random, re, sys, time
from rig import Short, bar
from wirelib import Wire, start

seed, seconds = int(sys.argv[1]), int(sys.argv[2])
T, M, P = ["t0", "t1", "t2"], ["m0", "m1", "m2"], ["p0", "p1"]
BASE = """CREATE SCHEMA {s}; GRANT ALL ON SCHEMA {s} TO crew, guest; CREATE TABLE t0 (k int PRIMARY KEY, v int); INSERT INTO t0 VALUES (1, 1), (2, 2);
CREATE FUNCTION f(a int) RETURNS int RETURN a + 1; CREATE VIEW p0 AS SELECT k, v + 0 AS v FROM t0; CREATE MATERIALIZED VIEW m0 AS SELECT k, v + 0 AS v FROM t0"""


def statement(rng):
    t, m, p, n, r = rng.choice(T), rng.choice(M), rng.choice(P), rng.randrange(2), rng.choice(T + M + P + ["public.shown"])
    options = rng.choice(["", "", "WITH (priority = 'critical')", "WITH (priority = 'normal')", "WITH (skew = 'allow')", "WITH (skew = 'refuse', priority = 'critical')"])
    query = rng.choice([f"SELECT k, v + {n} AS v FROM {r}", f"SELECT k, f(v) AS v FROM {r}", "SELECT k, v + 0 AS v FROM t0"])
    return rng.choice([
        f"CREATE TABLE {rng.choice(['', 'IF NOT EXISTS'])} {t} (k int PRIMARY KEY, v int)", f"CREATE TABLE IF NOT EXISTS {t} AS SELECT k, v FROM public.shown",
        f"CREATE OR REPLACE MATERIALIZED VIEW {m} {options} AS {query}", f"CREATE OR REPLACE MATERIALIZED VIEW m0 {options} AS SELECT k, v + 0 AS v FROM t0",
        f"CREATE MATERIALIZED VIEW IF NOT EXISTS {m} AS {query}", f"CREATE OR REPLACE VIEW {p} AS {query}", f"CREATE OR REPLACE FUNCTION f(a int) RETURNS int RETURN a + {n + 1}",
        f"CREATE INDEX IF NOT EXISTS i{n} ON {r} (v)", f"INSERT INTO {t} VALUES ({rng.randrange(10, 10**6)}, f(1))", f"INSERT INTO {t} SELECT k + {rng.randrange(10**6)}, v FROM {r}",
        f"UPDATE {t} SET v = v + 1", f"DELETE FROM {t} WHERE k = 1", f"TRUNCATE {t}", f"DROP TABLE IF EXISTS {t} CASCADE", f"DROP MATERIALIZED VIEW IF EXISTS {m} CASCADE",
        f"DROP VIEW IF EXISTS {p} CASCADE", f"ALTER TABLE {t} RENAME TO {rng.choice(T)}", f"ALTER MATERIALIZED VIEW {m} RENAME TO {rng.choice(M)}",
        f"ALTER MATERIALIZED VIEW {m} RESET (priority)", f"GRANT ALL ON {r} TO guest", f"REVOKE ALL ON {r} FROM guest", f"REVOKE INSERT ON {t} FROM CURRENT_USER",
        "GRANT SELECT ON ALL TABLES IN SCHEMA {s} TO crew", f"ALTER TABLE {t} OWNER TO crew", f"ALTER VIEW {p} OWNER TO crew", f"ALTER MATERIALIZED VIEW {m} OWNER TO guest",
        "SET ROLE crew", "SET ROLE guest", "RESET ROLE", "RESET ROLE", f"COMMENT ON TABLE {t} IS 'c{n}'", f"ALTER TABLE {t} ADD COLUMN IF NOT EXISTS w int",
        "ALTER DEFAULT PRIVILEGES IN SCHEMA {s} GRANT ALL ON TABLES TO guest", f"SELECT has_table_privilege('guest', '{r}', 'SELECT')"])


def hunt(port):
    admin, rng, counts, faults, began = Wire(port), random.Random(seed), collections.Counter(), [], time.monotonic()
    admin.outcome("""CREATE ROLE crew; CREATE ROLE guest; CREATE USER dev IN ROLE crew, guest; GRANT CREATE ON DATABASE tidemark TO dev; GRANT pg_create_critical_view TO crew, guest;
        CREATE TABLE kept (k int, v int); INSERT INTO kept VALUES (7, 7); CREATE VIEW shown AS SELECT * FROM kept; GRANT SELECT ON shown TO PUBLIC""")

    def fresh(schema):
        dev = Wire(port, "dev")
        dev.query(f"SET search_path = {schema}")
        dev.query(BASE.format(s=schema))
        return dev

    def state(schema):
        found = admin.query(f"""SELECT relname, relkind, pg_get_userbyid(relowner), relacl, obj_description(c.oid, 'pg_class') FROM pg_class c
            JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = '{schema}' AND relkind <> 'i' ORDER BY 1""")
        for name in [row.split()[0] for row in found]:
            found.append(str(admin.outcome(f"SELECT * FROM {schema}.{name} ORDER BY 1, 2")))
            found += admin.query(f"SHOW CREATE MATERIALIZED VIEW {schema}.{name}") * (name in M) if name in M else []
        admin.query(f"DROP SCHEMA {schema} CASCADE")
        return [line.replace(schema, "S") for line in found]

    while time.monotonic() < began + seconds:
        counts["transactions"] += 1
        prefix, script, results = f"s{seed}_{counts['transactions']}", [], []
        dev = fresh(prefix + "a")
        while len(script) < 8:
            text = statement(rng)
            script += [text] * isinstance(dev.outcome(text.format(s=prefix + "a")), list)
        results.append(("ok", state(prefix + "a")))
        for schema in (prefix + "b", prefix + "c"):
            dev, outcome = fresh(schema), "ok"
            for text in ["BEGIN", *script, "COMMIT"]:
                if schema[-1] == "c" and rng.random() < 0.6:
                    admin.query("DROP TABLE IF EXISTS noise; CREATE TABLE noise (i int); GRANT SELECT ON noise TO guest")
                if error := dev.refusal(text.format(s=schema)):
                    outcome = f"{text}: {error}".replace(schema, "S")
                    dev.query("ROLLBACK")
                    break
            results.append((outcome, state(schema)))
        single, alone, beside = results
        counts[re.sub(r'.*?: (\w{5}) .*', r"\1", alone[0])] += 1
        if alone != beside or (alone != single and ": 0A000" not in alone[0]):
            faults.append(script)
            print(script, alone[0], beside[0], set(single[1]) ^ set(alone[1]) if alone[0] == "ok" else "", set(alone[1]) ^ set(beside[1]), sep="\n    ", flush=True)
    if faults:
        raise Short(f"{len(faults)} differ: {dict(counts)}")
    return dict(counts)


print(hunt(int(sys.argv[3]))) if sys.argv[3:] else bar(lambda rig: hunt(start(rig)[0].port))

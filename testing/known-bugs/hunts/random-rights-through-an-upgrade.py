#!/usr/bin/env python3
"""Gives release 0.6.0 random roles, rights, schemas and comments, and goes on after an upgrade, a kill and restores. The catalog must read the same after each step.

Its argument is a seed. Run it as testing/known-bugs/README.md says.
"""
import os, random, signal, sys, time

from operatorlib import answer, backed_up
from rig import Short, bar

SHOWN = ["SELECT relname, relacl::text, pg_get_userbyid(relowner), obj_description(oid), col_description(oid, 1) FROM pg_class WHERE relname ~ '^[tv][0-9]'",
         "SELECT nspname, nspacl::text, pg_get_userbyid(nspowner), obj_description(oid) FROM pg_namespace", "SELECT datname, datacl::text FROM pg_database",
         "SELECT rolname, rolsuper, rolcanlogin FROM pg_roles", "SELECT pg_get_userbyid(roleid), pg_get_userbyid(member) FROM pg_auth_members",
         "SELECT pg_get_userbyid(defaclrole), defaclacl::text FROM pg_default_acl",
         "SELECT rolname, relname, has_table_privilege(rolname, c.oid, 'SELECT') FROM pg_roles, pg_class c WHERE relname ~ '^[tv][0-9]'"]
FORMS = """CREATE USER {r}|CREATE ROLE {r}|DROP ROLE {r}|GRANT {r} TO {q}|REVOKE {r} FROM {q}|CREATE SCHEMA {s}|CREATE SCHEMA {s} AUTHORIZATION {r}|DROP SCHEMA {s} CASCADE
CREATE TABLE {s}.{t} (id int PRIMARY KEY)|CREATE TABLE {t} (id int PRIMARY KEY)|DROP TABLE {t} CASCADE|CREATE OR REPLACE MATERIALIZED VIEW {v} AS SELECT id + {n} AS id FROM {t}
GRANT SELECT ON {t} TO {r}, {q}|GRANT ALL ON {s}.{t} TO {r}|GRANT SELECT ON {v} TO {r}|REVOKE ALL ON {t} FROM {r}|GRANT INSERT ON {t} TO PUBLIC|REVOKE ALL ON {t} FROM PUBLIC, tidemark
ALTER TABLE {t} OWNER TO {r}|ALTER SCHEMA {s} OWNER TO {r}|GRANT USAGE ON SCHEMA {s} TO {r}|REVOKE ALL ON SCHEMA {s} FROM {r}|REVOKE ALL ON SCHEMA public FROM PUBLIC
GRANT ALL ON SCHEMA public TO PUBLIC|GRANT CREATE ON DATABASE tidemark TO {r}|REVOKE ALL ON DATABASE tidemark FROM {r}|GRANT SELECT ON ALL TABLES IN SCHEMA public TO {r}
ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO {r}|ALTER DEFAULT PRIVILEGES IN SCHEMA {s} GRANT INSERT ON TABLES TO {r}|ALTER DEFAULT PRIVILEGES REVOKE ALL ON TABLES FROM {r}
COMMENT ON TABLE {t} IS 'c{n}'|COMMENT ON TABLE {t} IS NULL|COMMENT ON TABLE {t} IS ''|COMMENT ON COLUMN {t}.id IS 'c{n}'|COMMENT ON SCHEMA {s} IS 'c{n}'|COMMENT ON SCHEMA public IS 'c{n}'
COMMENT ON MATERIALIZED VIEW {v} IS 'c{n}'|DROP OWNED BY {r} CASCADE|REASSIGN OWNED BY {r} TO {q}|ALTER TABLE {t} RENAME TO t{n}|INSERT INTO {t} VALUES ({n})""".replace("\n", "|").split("|")


def check(rig):
    dice, cluster, wrong = random.Random(sys.argv[1] if sys.argv[1:] else 1), rig.cluster(), []

    def statement():
        pick = lambda letter: f"{letter}{dice.randrange(4)}"
        return dice.choice(FORMS).format(r=pick("r"), q=pick("r"), s=pick("s"), t=pick("t"), v=pick("v"), n=dice.randrange(6))

    def work(count):
        sql = cluster.session()
        done = sum(not sql.refusal("; ".join(statement() for _ in range(dice.choice([1, 1, 2, 3])))) for _ in range(count))
        print(done, "of", count, "took effect", flush=True)
        backed_up(sql)
        return shown(cluster)

    def shown(of):
        return [answer(of.session(), query) for query in SHOWN]

    def same(step, of, right):
        for query, got, before in zip(SHOWN, shown(of), right):
            if str(got) != str(before):
                wrong.append(step)
                print(step, query, set(got) ^ set(before) if isinstance(got, list) else got, flush=True)

    def restored(step, place, right):
        copy = rig.cluster().up("--nodes", 1, "--no-warm-up", "--restore", place)
        same(step, copy, right), copy.down()

    cluster.switch_to(rig.release("0.6.0")).up("--nodes", 1, "--shards", 8, "--no-warm-up")
    cluster.session().read(f"CREATE BACKUP b WITH (url = 'file://{rig.folder}/continuous')")
    right = work(500)
    print([len(rows) if isinstance(rows, list) else rows for rows in right])
    cluster.tidemark("backup", "--gateway", f"127.0.0.1:{cluster.port}", "--dir", rig.folder / "single")
    os.kill(cluster.nodes[0]["pid"], signal.SIGKILL), time.sleep(1), cluster.switch_to()
    restored("a single copy of 0.6.0", rig.folder / "single", right), restored("a backup of 0.6.0", f"file://{rig.folder}/continuous", right)
    same("the upgrade", cluster.up("--no-warm-up"), right)
    for turn in range(2):
        right = work(400)
        os.kill(cluster.nodes[0]["pid"], signal.SIGKILL), time.sleep(1)
        same("a kill", cluster.up("--no-warm-up"), right)
        turn or print(cluster.session().refusal("ALTER CLUSTER FINALIZE UPGRADE"))
    restored("the extended backup", f"file://{rig.folder}/continuous", right)
    if wrong:
        raise Short(f"the catalog differs after {wrong}")
    return "the catalog is the same after each step"


bar(check)

#!/usr/bin/env python3
"""An administrator takes rights and roles away in several ways while a user's large write with DDL is applied. Prints what each gets.

    PYTHONPATH=testing/known-bugs python3 testing/known-bugs/hunts/overruled-commits.py
"""
import time
from concurrent.futures import ThreadPoolExecutor
from rig import bar, until
from wirelib import Wire, start

LOSSES = ["REVOKE {u}_team FROM {u}", "REVOKE {u}_team FROM {u}; DROP USER {u}", "DROP USER {u}", "DROP OWNED BY {u}_team", "REASSIGN OWNED BY {u}_team TO tidemark; DROP OWNED BY {u}_team; DROP ROLE {u}_team",
          "ALTER TABLE {u}_s.secret OWNER TO tidemark", "ALTER SCHEMA {u}_s OWNER TO tidemark", "ALTER USER {u} RENAME TO {u}_new", "DROP ROLE {u}_guest", "DROP ROLE {u}_guest; CREATE USER {u}_guest"]


def check(rig):
    cluster, admin = start(rig)
    for n, loss in enumerate(LOSSES):
        u = f"u{n}"
        admin.query(f"CREATE ROLE {u}_team; CREATE USER {u}_guest; CREATE USER {u} IN ROLE {u}_team; CREATE SCHEMA {u}_s AUTHORIZATION {u}_team; CREATE TABLE {u}_s.secret (i int); ALTER TABLE {u}_s.secret OWNER TO {u}_team;"
                    f"CREATE TABLE {u}_big (i int PRIMARY KEY); GRANT ALL ON {u}_big TO {u}_team")
        user = Wire(cluster.port, u)
        user.query(f"BEGIN; CREATE TABLE {u}_s.made (i int); GRANT SELECT ON {u}_s.secret TO {u}_guest; INSERT INTO {u}_big SELECT generate_series(1, 1500000)")
        look = lambda: admin.outcome(f"SELECT relname, pg_get_userbyid(relowner), relacl::text FROM pg_class WHERE relnamespace = '{u}_s'::regnamespace ORDER BY 1")
        admin = Wire(cluster.port)
        with ThreadPoolExecutor() as pool:
            began, commit = time.monotonic(), pool.submit(lambda: (user.outcome("COMMIT"), round(time.monotonic() - began, 1)))
            until(lambda: commit.done() or admin.read("SELECT * FROM tidemark.builds"), 20, 0.02)
            time.sleep(0.2)
            print(loss, "->", admin.outcome(loss.format(u=u)), round(time.monotonic() - began, 1), look())
            print("   commit", commit.result(), look(), admin.outcome(f"SELECT count(*) FROM {u}_big"), admin.outcome(f"SELECT rolname FROM pg_roles WHERE rolname LIKE '{u}%'"), flush=True)


bar(check)

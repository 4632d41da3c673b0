#!/usr/bin/env python3
"""An ordinary user's cursors in asyncpg and psycopg, with writes and DDL between their pages. Each line must end in True.

    PYTHONPATH=testing/known-bugs ~/.cache/tidemark/drivers/bin/python testing/known-bugs/hunts/drivers-of-users.py
"""
import asyncio, asyncpg, psycopg, psycopg2
from rig import HOST, bar
from wirelib import start

ALL, QUERY = list(range(1, 3001)), "SELECT i FROM t ORDER BY i"


async def with_asyncpg(port):
    sql = await asyncpg.connect(host=HOST, port=port, user="ann", database="tidemark")
    for n, between in enumerate(("INSERT INTO w VALUES (1)", "CREATE TABLE x{n}_{i} (i int)", "SET LOCAL ROLE team", "SELECT pg_has_role('team', 'MEMBER')")):
        rows = []
        async with sql.transaction():
            async for row in sql.cursor(QUERY):
                rows.append(row[0])
                if row[0] % 500 == 0:
                    await sql.execute(between.format(n=n, i=row[0]))
        print("asyncpg", between, rows == ALL)
    await sql.executemany("INSERT INTO w VALUES ($1) RETURNING i", [(i,) for i in ALL])
    print("asyncpg", await sql.fetchval("INSERT INTO w SELECT i FROM t RETURNING 5") == 5 and await sql.fetchval("SELECT count(*) FROM w") == 6006)


def check(rig):
    cluster, _ = start(rig, "CREATE ROLE team", "CREATE USER ann IN ROLE team", "CREATE SCHEMA AUTHORIZATION ann", "CREATE TABLE t AS SELECT i FROM generate_series(1, 3000) i",
                       "CREATE TABLE w (i int)", "GRANT ALL ON t, w TO ann")
    asyncio.run(with_asyncpg(cluster.port))
    for driver in psycopg, psycopg2:
        for hold in False, True:
            sql = driver.connect(host=HOST, port=cluster.port, user="ann", dbname="tidemark")
            cursor = sql.cursor("c", withhold=hold)
            cursor.execute(QUERY)
            rows = cursor.fetchmany(7) + [cursor.fetchone()]
            cursor.scroll(2), sql.cursor().execute("INSERT INTO w VALUES (1)"), hold and sql.commit()
            rows += cursor.fetchmany(2000) + cursor.fetchall() + cursor.fetchall()
            print(driver.__name__, hold, [row[0] for row in rows] == ALL[:8] + ALL[10:] and cursor.fetchone() is None)
            cursor.close(), sql.commit()


bar(check)

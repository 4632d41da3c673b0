"""Uses one Python driver as an application would. Arguments: the driver's name and a port."""

import asyncio
import datetime
import io
import sys
import uuid
from decimal import Decimal

DRIVER, PORT = sys.argv[1:]
URL = f"postgresql://tidemark@127.0.0.1:{PORT}/tidemark"
LAMP = (
    1, 1, "lamp", Decimal("10.50"), True, 1.5,
    datetime.datetime(2024, 3, 1, 12, tzinfo=datetime.timezone.utc), datetime.date(2020, 1, 2),
    datetime.timedelta(days=3), uuid.UUID("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"), b"\1\2", "größe",
)


def same(actual, expected):
    assert actual == expected, f"{actual!r} is not {expected!r}"


def use_psycopg2():
    import psycopg2
    import psycopg2.extras

    psycopg2.extras.register_uuid()
    with psycopg2.connect(URL) as connection, connection.cursor() as cursor:
        cursor.execute("SELECT * FROM items WHERE id = ANY(%s) AND name = %s", ([1, 2], "lamp"))
        same(tuple(bytes(v) if isinstance(v, memoryview) else v for v in cursor.fetchone()), LAMP)
        connection.commit()
        cursor.execute("CREATE TABLE from_psycopg2 (n int PRIMARY KEY)")
        connection.commit()
        psycopg2.extras.execute_values(cursor, "INSERT INTO from_psycopg2 VALUES %s", [(1,), (2,)])
        cursor.copy_from(io.StringIO("3\n4\n"), "from_psycopg2")
        connection.commit()
        cursor.execute("DELETE FROM from_psycopg2")
        connection.rollback()
        cursor.execute("SELECT sum(n) FROM from_psycopg2")
        same(cursor.fetchall(), [(10,)])
        with connection.cursor("named") as named:
            named.itersize = 3
            named.execute("SELECT n FROM from_psycopg2 WHERE n > %s ORDER BY n", (0,))
            same(list(named), [(1,), (2,), (3,), (4,)])
        connection.commit()
        cursor.execute("DROP TABLE from_psycopg2")


def use_psycopg():
    import psycopg

    with psycopg.connect(URL, autocommit=True, target_session_attrs="primary") as connection:
        for binary in (False, True):
            query = "SELECT * FROM items WHERE id = ANY(%s) AND added = %s"
            same(connection.execute(query, ([1, 2], LAMP[6]), binary=binary).fetchall(), [LAMP])
        same(psycopg.types.TypeInfo.fetch(connection, "numeric").array_oid, 1231)
        same(psycopg.types.TypeInfo.fetch(connection, "hstore"), None)
        connection.execute("CREATE TABLE from_psycopg (n int PRIMARY KEY)")
        with connection.transaction(), connection.cursor() as cursor:
            cursor.executemany("INSERT INTO from_psycopg VALUES (%s)", [(n,) for n in range(10)])
            with cursor.copy("COPY from_psycopg FROM STDIN") as copy:
                copy.write_row((10,))
        same(connection.execute("SELECT sum(n) FROM from_psycopg").fetchone(), (55,))
        with connection.cursor("held", withhold=True, binary=True) as held:
            held.execute("SELECT n FROM from_psycopg WHERE n > %s ORDER BY n", (7,))
            same(connection.execute("DELETE FROM from_psycopg WHERE n = %s RETURNING n + %s", (9, 1)).fetchall(), [(10,)])
            same(held.fetchmany(2) + held.fetchall(), [(8,), (9,), (10,)])
        try:
            connection.execute("INSERT INTO from_psycopg VALUES (1)")
            raise AssertionError("a duplicate was accepted")
        except psycopg.errors.UniqueViolation:
            connection.execute("DROP TABLE from_psycopg")
        stream = connection.cursor().stream("SUBSCRIBE (SELECT name FROM items WHERE id = %s)", (2,))
        same([next(stream)[1:] for _ in range(2)], [("insert", "desk"), ("commit", None)])
        stream.close()
        same(connection.execute("SELECT 1").fetchone(), (1,))


async def use_asyncpg():
    import asyncpg

    async with asyncpg.create_pool(URL, min_size=1, max_size=2) as pool:
        same(tuple(await pool.fetchrow("SELECT * FROM items WHERE token = $1", LAMP[9])), LAMP)
        # An array of numbers makes the driver look its type up in the catalog.
        query = "SELECT array_agg(price ORDER BY id DESC) FROM items WHERE id = ANY($1)"
        same(await pool.fetchval(query, [1, 2, 3]), [Decimal(200), Decimal("10.5")])
        query = "SELECT array_agg(attname) FROM pg_attribute WHERE attrelid = 'items'::regclass AND attnum = 1"
        same(await pool.fetchval(query), ["shop"])
        await pool.execute("CREATE TABLE from_asyncpg (n int PRIMARY KEY)")
        await pool.executemany("INSERT INTO from_asyncpg VALUES ($1)", [(n,) for n in range(50)])
        await pool.copy_records_to_table("from_asyncpg", records=[(n,) for n in range(50, 100)])
        async with pool.acquire() as connection, connection.transaction():
            rows = connection.cursor("SELECT n FROM from_asyncpg ORDER BY n", prefetch=7)
            same([row["n"] async for row in rows], list(range(100)))
        async with pool.acquire() as connection, connection.transaction():
            changes = aiter(connection.cursor("SUBSCRIBE (SELECT ARRAY[n] FROM from_asyncpg WHERE n < 1)"))
            same([(await anext(changes))[1] for _ in range(3)], ["insert", "commit", "commit"])
        await pool.execute("DROP TABLE from_asyncpg")


def use_sqlalchemy():
    import sqlalchemy as sa

    for driver in ("psycopg2", "psycopg"):
        engine = sa.create_engine(URL.replace("postgresql", "postgresql+" + driver))
        inspector = sa.inspect(engine)
        same(inspector.get_table_names(), ["items"])
        same(inspector.get_view_names(), ["cheap"])
        same(inspector.get_materialized_view_names(), ["totals"])
        same(inspector.has_table("nothing"), False)
        same(inspector.get_view_definition("cheap"), "SELECT id, name FROM items WHERE price < 100;")
        same(inspector.get_pk_constraint("items")["constrained_columns"], ["id", "shop"])
        (index,) = inspector.get_indexes("totals")
        same(index["column_names"], ["total", "shop"])
        same(index["column_sorting"], {"total": ("desc",)})
        metadata = sa.MetaData()
        metadata.reflect(engine, views=True)
        items, totals = metadata.tables["items"], metadata.tables["totals"]
        same(
            [(str(column.type), column.nullable) for column in items.c[:4]],
            [("INTEGER", False), ("BIGINT", False), ("VARCHAR(40)", False), ("NUMERIC(8, 2)", True)],
        )
        with engine.connect() as connection:
            same(connection.execute(sa.select(items).where(items.c.id == 1)).all(), [LAMP])
            same(connection.scalar(sa.select(totals.c.total)), Decimal("210.50"))


outcome = globals()["use_" + DRIVER]()
if outcome:
    asyncio.run(outcome)
print("done")

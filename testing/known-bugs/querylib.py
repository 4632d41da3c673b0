"""What the scripts on slow plans share: a small cluster, and limits of time for a view and a query."""
import os, time

from rig import Short, SqlError

CONTROL = bool(os.environ.get("CONTROL"))


def start(rig, *statements, nodes=1):
    """Returns a small cluster and a session that has run the statements."""
    cluster = rig.cluster().up("--nodes", nodes, "--shards", 8, "--no-warm-up")
    sql = cluster.session(timeout=200)
    for statement in statements:
        sql.read(statement)
    return cluster, sql


def expect_view(sql, query, wanted, seconds=10):
    """Raises unless the query gives these rows within the time. Returns how long that took."""
    began = time.monotonic()
    try:
        rows = sql.read(query, seconds)
    except SqlError as error:
        raise Short(f"{time.monotonic() - began:.0f} s after the write was confirmed, a read gives {error}")
    if rows != wanted:
        raise Short(f"the view has {rows}, and not {wanted}")
    return f"read after {time.monotonic() - began:.1f} s"


def expect_query(sql, query, wanted, seconds=10):
    began = time.monotonic()
    sql.query(f"SET statement_timeout = '{seconds}s'")
    try:
        rows = sql.read(query)
    except SqlError as error:
        raise Short(f"after {time.monotonic() - began:.0f} s it gives {error}")
    finally:
        sql.query("RESET statement_timeout")
    if rows != wanted:
        raise Short(f"it gives {rows}, and not {wanted}")
    return f"answered in {time.monotonic() - began:.1f} s"

"""While a FETCH is suspended at a row limit, the next one gets rows from the middle of its range, and a later one jumps past the rest.

Steps: a cursor counts from 1. FETCH 10000 runs in the unnamed portal with a limit of one row, as asyncpg's fetchval sends it. A simple
query then fetches two rows. After another extended query, it does so again.
Right: 10001 to 10004, as in PostgreSQL, or an error. CONTROL=1 closes the portal first.
"""
from rig import Short, bar
from wirelib import CONTROL, Wire, start


def check(rig):
    session = Wire(start(rig, "CREATE TABLE n AS SELECT i FROM generate_series(1, 20000) i")[0].port)
    session.query("BEGIN; DECLARE c CURSOR FOR SELECT i FROM n ORDER BY i")
    session.bind("", "FETCH 10000 FROM c").execute("", 1).sync()
    if CONTROL:
        session.close("").sync()
    first = session.outcome("FETCH 2 FROM c")
    if not isinstance(first, list):
        return f"refused: {first}"
    session.bind("", "SELECT 1").execute("").sync()
    rows = first + session.query("FETCH 2 FROM c")
    if rows != ["10001", "10002", "10003", "10004"]:
        raise Short(f"two FETCHes in a row gave {rows}")
    return "the cursor went on behind the suspended FETCH"


bar(check)

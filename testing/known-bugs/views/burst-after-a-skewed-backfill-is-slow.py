"""A join's backfill sends all rows of one key to one shard, overruns the heap and is slowed. The next burst then takes minutes.

Steps: on three nodes of 1 GiB, join 600,000 rows with their one partner, and change that partner at once.
Right: the view has the new rows within 45 s. Release 0.3.0 takes 4 to 11 s.
"""
import time
from rig import Short, bar, until

ROWS = 600000


def check(rig):
    cluster = rig.cluster().up("--no-warm-up")
    sql = cluster.session(timeout=300)
    sql.query("CREATE TABLE sales (id int PRIMARY KEY, currency int)")
    sql.query("CREATE TABLE rates (currency int PRIMARY KEY, rate int)")
    sql.query("INSERT INTO rates VALUES (1, 1)")
    sql.query("COPY sales FROM STDIN", [b"%d\t1" % i for i in range(ROWS)])
    sql.query("CREATE MATERIALIZED VIEW converted AS SELECT id, id * rate AS amount FROM sales JOIN rates USING (currency)")
    sql.query("UPDATE rates SET rate = 2")
    sql.query("SET lock_timeout = '2s'")
    began, query = time.monotonic(), "SELECT sum(amount) FROM converted"
    if not until(lambda: not sql.refusal(query), 45, 1):
        raise Short(f"the view cannot be read after 45 s, and was slowed {cluster.logged('Slowing converted')} times")
    if (total := sql.read(query)) != [str(ROWS * (ROWS - 1))]:
        raise Short(f"the total is {total}")
    return f"the view was right after {time.monotonic() - began:.0f} s"


bar(check)

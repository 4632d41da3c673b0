"""string_agg over a large view whose rows repeat kills the workers that scan it (a sibling of M6).

A view has 100,000 distinct rows, each 20,000 times. `SELECT string_agg(...) FROM view` must get 54000, and every node must live.
CONTROL=1 has each row once, and gets its answer.
"""
import os, time
from rig import Short, SqlError, bar


def check(rig):
    cluster = rig.cluster().up()
    s = cluster.watched_session()
    s.read("CREATE TABLE items (id int PRIMARY KEY)")
    s.query("INSERT INTO items SELECT i FROM generate_series(1, 100000) i")
    s.query("CREATE TABLE shops (id int PRIMARY KEY)")
    s.query(f"INSERT INTO shops SELECT i FROM generate_series(1, {1 if os.environ.get('CONTROL') else 20000}) i")
    s.query("CREATE MATERIALIZED VIEW offers AS SELECT items.id FROM items, shops")
    try:
        answer = s.query("SELECT length(string_agg(id::text, ',')) FROM offers")
    except (SqlError, OSError) as error:
        answer = error
    time.sleep(8)
    if deaths := cluster.deaths():
        raise Short(f"{deaths}; the client got: {answer}")
    return f"all nodes live; the client got: {str(answer)[:60]}"


bar(check)

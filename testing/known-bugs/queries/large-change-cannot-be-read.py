"""A healthy cluster does not serve a table while a large write is applied to it, nor a view while it works off a burst.

Steps: one client polls a row while another updates 2 million rows. Then it polls a join while the one partner of those rows changes.
Right: each read gives the old or the new rows within 2 s.
"""
from concurrent.futures import ThreadPoolExecutor
import time
from rig import Short, bar, parts


def check(rig):
    cluster = rig.cluster().up()
    writer, reader = cluster.session(timeout=600), cluster.session(1)
    reader.query("SET lock_timeout = '2s'")
    writer.query("CREATE TABLE items (k int PRIMARY KEY, shop int, n int); CREATE TABLE shops (shop int PRIMARY KEY, name text)")
    writer.query("INSERT INTO shops VALUES (1, 'old'); INSERT INTO items SELECT i, 1, 0 FROM generate_series(1, 2000000) i")

    def read_beside(write, query):
        with ThreadPoolExecutor() as pool:
            written, quiet_until = pool.submit(writer.query, write), time.monotonic() + 5
            while not written.done() or time.monotonic() < quiet_until:
                if error := reader.refusal(query):
                    raise Short(error)
                time.sleep(0.05)
            written.result()
        return "all reads were answered"

    def burst():
        writer.query("CREATE MATERIALIZED VIEW named AS SELECT k, name FROM items JOIN shops USING (shop)")
        return read_beside("UPDATE shops SET name = 'new'", "SELECT name FROM named LIMIT 1")

    return parts({"large write": lambda: read_beside("UPDATE items SET n = 1", "SELECT n FROM items WHERE k = 1"), "burst": burst})


bar(check)

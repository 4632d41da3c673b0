"""A few wide rows suspend a top N over an aggregate. They are deleted again, but RESUME fails each time, so the totals are lost.

One node of 1 GiB. A view joins events, which Kafka has dropped, with the top 1,000 groups (`limit`), or the top 300 of each partition (`numbered`).
Rows of 512 kB are inserted, 2 or 20 at a time, until the view is suspended. Then all of them are deleted.
Right: RESUME succeeds, at the latest the third time, and the view has its old total. CONTROL=1 inserts rows of 5 kB.
"""
from rig import *

REPEAT = 160 if os.environ.get("CONTROL") else 16000
GROUPS = "(SELECT id, id % 3 p, sum(v) v, max(w) w FROM t GROUP BY 1, 2) g"
TOPS = {"limit": f"SELECT id, v, w FROM {GROUPS} ORDER BY v DESC, id LIMIT 1000",
        "numbered": f"SELECT id, v + r v, w FROM (SELECT *, row_number() OVER (PARTITION BY p ORDER BY v DESC, id) r FROM {GROUPS}) x WHERE r <= 300"}


def check(rig):
    rig.start_broker()
    kafka = rig.producer()

    def one(name):
        cluster = rig.cluster()
        cluster.launcher = os.environ.get("TREE", ".") + "/bin/tidemark"
        sql, e = cluster.up("--shards", 4, "--no-warm-up", "--nodes", 1).session(0, 120), "e_" + name
        try:
            kafka.create(e)
            sql.read(rig.source(e, "id int, q int"))
            sql.read("CREATE TABLE t (id int PRIMARY KEY, v int, w text); INSERT INTO t SELECT i, i * 7919 % 10007, 'w' FROM generate_series(1, 6000) i")
            view = f"MATERIALIZED VIEW v AS SELECT count(*), sum(q * v::bigint), sum(length(w || q)) l FROM {e} JOIN ({TOPS[name]}) y USING (id)"
            sql.read("CREATE " + view)
            kafka.append(e, batch([(None, json.dumps(dict(id=i, q=i % 9)).encode()) for i in range(6000)]))
            sql.read(f"SELECT wait_for_offset('{e}', 0, 5999)")
            kafka.delete_before(e, 6000)
            before = sql.read("SELECT * FROM v")
            step = 2 if name == "limit" else 20
            for first in range(10000, 10100, step):
                sql.read(f"INSERT INTO t SELECT i, 10000 + i, repeat(md5(i::text), {REPEAT}) FROM generate_series({first}, {first + step - 1}) i", 60)
                if sql.refusal("SELECT * FROM v") and (why := sql.read("SELECT suspended FROM tidemark.relations WHERE suspended IS NOT NULL")):
                    print(name, "after", first + step - 10000, "rows:", why)
                    break
            for first in range(10000, 10100, 20):
                sql.read(f"DELETE FROM t WHERE id IN ({','.join(map(str, range(first, first + 20)))})", 60)
            for _ in range(3):
                if not (error := sql.refusal("ALTER MATERIALIZED VIEW v RESUME")):
                    break
                print(name, error)
            else:
                raise Short(f"RESUME gives {error}; CREATE OR REPLACE gives {sql.refusal('CREATE OR REPLACE ' + view)}")
            if (after := sql.read("SELECT * FROM v", 60)) != before:
                raise Short(f"{after} for {before}")
            return after
        finally:
            if os.environ.get("LOGS"):
                shutil.copy(cluster.nodes[0]["log_file"], os.environ["LOGS"] + name)
            cluster.down()

    return parts({name: lambda name=name: one(name) for name in TOPS})


bar(check)

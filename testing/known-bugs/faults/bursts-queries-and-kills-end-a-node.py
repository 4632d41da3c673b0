"""A node of 1.5 GiB runs out of memory under 20 bursting views, heavy queries and kills.

Steps: each view joins 40,000 rows with a table of two, which is updated again and again. For 70 s each gateway gets reads of the
views and heavy queries. Two nodes are killed and restarted in turn.

Right: no other node dies.
"""
import collections, os, random, signal, threading, time
from rig import Short, SqlError, bar

JOIN = "FROM f JOIN d USING (k)"
VIEWS = ["SELECT id, note, v + {i} AS v " + JOIN,
         "SELECT id % 20000 AS g, max(note || v), count(*) + {i} AS n " + JOIN + " GROUP BY 1",
         "SELECT * FROM (SELECT id, row_number() OVER (ORDER BY id * (1 - 2 * (v % 2)) + {i}) AS r " + JOIN + ") x WHERE r <= 30000",
         "SELECT * FROM (SELECT id, rank() OVER (ORDER BY v + {i}) AS r " + JOIN + ") x WHERE r <= 3"]
HEAVY = ["SELECT count(*) FROM (SELECT * FROM f a JOIN f b USING (note) ORDER BY note OFFSET 1) x",
         "SELECT cardinality(array_agg(repeat(note, 20))) FROM f",
         "SELECT count(DISTINCT g::text) FROM generate_series(1, 3000000) g",
         "SELECT max(r) FROM (SELECT rank() OVER (ORDER BY repeat(note, 30)) r FROM f) x",
         "SELECT length(string_agg(repeat(note, 10), ',')) FROM f",
         "SELECT count(*) FROM f a, f b WHERE a.id < 200 AND a.note < b.note"]


def check(rig):
    cluster = rig.cluster().up("--no-warm-up", "--shards", 16, memory="1536m")
    session = cluster.session(timeout=120)
    session.query("CREATE TABLE f (id int PRIMARY KEY, k int, note text); CREATE TABLE d (k int PRIMARY KEY, v int)")
    session.query("INSERT INTO d VALUES (0, 0), (1, 0)")
    for i in range(20):
        session.query(f"CREATE MATERIALIZED VIEW v{i} AS " + VIEWS[i % 4].format(i=i))
    session.query("INSERT INTO f SELECT g, g % 2, md5(g::text) FROM generate_series(1, 40000) g")
    end, outcomes = time.monotonic() + 70, collections.Counter()

    def repeat(node, statement):
        while time.monotonic() < end:
            try:
                client = cluster.session(node, timeout=20)
                while time.monotonic() < end:
                    outcomes[str(client.refusal(statement()) or "ok")[:5]] += 1
                    time.sleep(0.05)
            except (OSError, SqlError):
                time.sleep(0.5)

    def watch(until):
        while time.monotonic() < until:
            if deaths := cluster.deaths():
                raise Short(deaths)
            time.sleep(1)

    jobs = [(0, lambda: f"UPDATE d SET v = v + 1 WHERE k = {random.randrange(2)}")]
    for node in range(3):
        jobs.append((node, lambda: f"SELECT * FROM v{random.randrange(20)} ORDER BY 1 OFFSET {random.randrange(30000)} LIMIT 5"))
        jobs.append((node, lambda: random.choice(HEAVY)))
    for job in jobs:
        threading.Thread(target=repeat, args=job, daemon=True).start()
    for node in (1, 2):
        watch(time.monotonic() + 18)
        os.kill(cluster.nodes[node]["pid"], signal.SIGKILL)
        time.sleep(3)
        cluster.up("--no-warm-up", memory="1536m")
    watch(max(end, time.monotonic() + 5))
    return f"no node died: {dict(outcomes)}"


bar(check)

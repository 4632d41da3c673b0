#!/usr/bin/env python3
"""Ordinary users write in every way, and wait for large writes, while their rights come and go and nodes fail.

    PYTHONPATH=testing/known-bugs python3 testing/known-bugs/hunts/history/permits.py SEED SECONDS FAULT,FAULT

Right: each confirmed write is there once, and no refused one. DDL is there exactly if its writes are. A paged result is whole and of one epoch.
Only the user whose rights are revoked gets 42501. No error is internal, nothing hangs, and no node ends by itself.
"""
import collections, itertools, random, sys, threading, time
sys.dont_write_bytecode = True
from rig import Rig, SqlError, until
from history import Nodes, Sql, describe, inject, now

seed, seconds, faults = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3].split(",")
PASSING, BALLAST = "57P03 53000 LOST! 57P01 40001 40003 57014 72000".split(), 120000
findings, counts, over, serial, fates, longest = collections.defaultdict(list), collections.Counter(), False, itertools.count(1), {}, collections.Counter()
WRITES = dict(lone="{insert}", block="BEGIN; {insert}; COMMIT", ddl="CREATE TABLE w{key} (i int); INSERT INTO w{key} VALUES (1); {insert}",
              view="CREATE TABLE w{key} (i int); CREATE MATERIALIZED VIEW m{key} AS SELECT count(*) FROM w{key}; GRANT SELECT ON w{key} TO PUBLIC; INSERT INTO w{key} VALUES (1); {insert}",
              upsert="INSERT INTO public.sums VALUES ({key}, 1) ON CONFLICT (id) DO UPDATE SET n = sums.n + 1",
              large="BEGIN; UPDATE public.t SET v = v + 1 WHERE id < 0; {insert}; COMMIT",
              large_ddl="BEGIN; CREATE TABLE w{key} (i int); GRANT SELECT ON w{key} TO PUBLIC; INSERT INTO w{key} VALUES (1); UPDATE public.t SET v = v + 1 WHERE id < 0; {insert}; COMMIT")


def write(kinds, pause):
    def writing(sql, rng):
        time.sleep(rng.random() * pause)
        key, kind = next(serial), rng.choice(kinds)
        fates[key] = kind, None
        try:
            sql.query(WRITES[kind].format(key=key, insert=f"INSERT INTO public.t VALUES ({key}, 0)"))
        except SqlError as error:
            if error.code not in ("40003", "57P01"):
                fates[key] = kind, False
            raise
        fates[key] = kind, True
        counts[kind] += 1
    return writing


def page(sql, rng):
    sql.query("BEGIN")
    rows = list(sql.paged("SELECT id, v FROM public.t WHERE id < 0", 4000, 0.05))
    sql.query("COMMIT")
    if len({row[0] for row in rows}) != BALLAST or len(rows) != BALLAST or len({row[1] for row in rows}) != 1:
        findings["a paged result is wrong"].append(len(rows))
    time.sleep(2)


def grant(sql, rng):
    for text, pause in ("GRANT ALL ON t, sums TO b", 4), ("REVOKE ALL ON t, sums FROM b", 0.5):
        sql.query(text)
        time.sleep(rng.random() * pause)


def client(step, user, number):
    rng = random.Random(seed * 100 + number)
    while not over:
        sql = None
        try:
            sql = Sql(nodes.port(rng.randrange(3)), 100, user=user)
            for _ in range(5):
                if not over:
                    began = now()
                    step(sql, rng)
                    counts[step.__name__] += 1
                    longest[step.__name__] = max(longest[step.__name__], round(now() - began))
        except (SqlError, OSError) as error:
            text = describe(error)
            counts[f"{step.__name__} {text[:75]}"] += 1
            if text[:5] not in PASSING + ["42501"] * (user == "b") or isinstance(error, TimeoutError):
                findings[f"{step.__name__} of {user} gets {text[:5]}"].append(f"at {now():.1f}: {text}")
            time.sleep(0.3)
        if sql:
            sql.close()


with Rig() as rig:
    nodes = Nodes(rig, shards=16, log=lambda **death: findings["a node ended"].append(str(death))).up()
    admin, rng = Sql(nodes.port(0)), random.Random(seed)
    admin.query(f"CREATE TABLE t AS SELECT -i::bigint AS id, 0 AS v FROM generate_series(1, {BALLAST}) AS i; CREATE TABLE sums (id int PRIMARY KEY, n int)")
    work = [(grant, "tidemark"), (page, "a")]
    for user in "ab":
        admin.query(f"CREATE USER {user}; CREATE SCHEMA AUTHORIZATION {user}; GRANT ALL ON t, sums TO {user}")
        work += [(write(["lone", "block", "upsert"], 0.2), user)] * 3 + [(write(["ddl", "view"], 3), user), (write(["large", "large_ddl"], 14), user)]
    threads = [threading.Thread(target=client, args=(*each, i), daemon=True) for i, each in enumerate(work)]
    [thread.start() for thread in threads]
    began = now()
    while now() < began + seconds:
        time.sleep(rng.uniform(8, 16))
        [nodes.start(node) for node in nodes.deaths()]
        inject(nodes, kind := rng.choice(faults), rng)
        counts["fault " + kind] += 1
        if not until(nodes.healthy, 120):
            findings["no recovery"].append(f"after {kind}: {nodes.complaint}")
            break
    over = True
    [thread.join(110) for thread in threads]
    ask = lambda text: until(lambda: nodes.ask(text, timeout=30), 60)
    there = collections.Counter({int(key): int(n) for key, n in ask("SELECT id, count(*) FROM t WHERE id > 0 GROUP BY 1 UNION ALL SELECT * FROM sums")})
    tables = {row[0] for row in ask("SELECT relname FROM pg_class")}
    for key, (kind, fate) in fates.items():
        if there[key] not in {True: [1], False: [0], None: [0, 1]}[fate] or ("w{key}" in WRITES[kind] and (f"w{key}" in tables) != there[key]):
            findings["a write is wrong"].append((key, kind, fate, there[key]))
    large = sum(there[key] for key, (kind, _) in fates.items() if "large" in kind)
    if (ballast := ask("SELECT v, count(*) FROM t WHERE id < 0 GROUP BY 1")) != [[str(large), str(BALLAST)]]:
        findings["the large writes differ"].append((large, ballast))
print(*sorted(counts.items()), longest, sep="\n")
for name, texts in findings.items():
    print("BROKE", name, len(texts), texts[:4])
sys.exit(bool(findings))

#!/usr/bin/env python3
"""Migrations copy a table and put the copy in its place, while clients write it, grants change and nodes fail.

    PYTHONPATH=testing/known-bugs python3 testing/known-bugs/hunts/history/swaps.py --seed 1 --seconds 200 --faults failures

Each of three teams has a table, a migrator who is no administrator, and two writers. Counters are raised by a read and a write under advisory locks.
Right: each read has every row that was confirmed before it began, no row twice, and none that was refused. No two turns under a lock write
the same number. No error is internal, and no node ends by itself.
"""
import argparse, collections, itertools, random, sys, threading, time
sys.dont_write_bytecode = True
from rig import Rig, SqlError, until
from history import FAILURES, Nodes, Sql, describe, inject, now

parser = argparse.ArgumentParser()
for name, default in dict(seed=1, seconds=120, faults="none", ballast=130000).items():
    parser.add_argument("--" + name, type=type(default), default=default)
options = parser.parse_args()
TEAMS, PASSING = ["a", "b", "c"], "57P03 53000 LOST! 57P01 40001 40003 55006 57014 72000".split()
findings, counts, over, serial = collections.defaultdict(list), collections.Counter(), False, itertools.count(1)
confirmed, refused, turns = {team: {} for team in TEAMS}, set(), []
NEW = "CREATE TABLE fresh (id bigint, v int)"
COPIES = dict(insert=[NEW, "INSERT INTO fresh SELECT * FROM t"], create=["CREATE TABLE fresh AS SELECT * FROM t"],
              view=["CREATE VIEW p AS SELECT * FROM t", "CREATE TABLE fresh AS SELECT * FROM p", "DROP VIEW p"],
              indexed=["CREATE TABLE fresh AS SELECT * FROM t", "CREATE MATERIALIZED VIEW m AS SELECT count(*) FROM fresh"])
READS = dict(query="SELECT * FROM t", returning="DELETE FROM t RETURNING *", update="UPDATE t SET v = v RETURNING *", export="COPY t TO STDOUT")
SWAPS = dict(drop=["DROP TABLE t CASCADE"], rename=["ALTER TABLE t RENAME TO old"], schema=["ALTER TABLE t SET SCHEMA attic_{team}"],
             twice=["ALTER TABLE t RENAME TO x", "ALTER TABLE x RENAME TO old"])


def migrate(sql, rng, team):
    sql.query(f"DROP TABLE IF EXISTS old, attic_{team}.t CASCADE; DROP MATERIALIZED VIEW IF EXISTS m")
    how, swap = rng.choice(list(COPIES) + list(READS) * (team != "c")), rng.choice(list(SWAPS))
    send = rng.choice([sql.query, sql.execute, lambda text: sql.pipeline([(text, ())])])
    sql.query("BEGIN")
    if how in READS:
        rows = sql.query(READS[how]) if how == "export" else send(READS[how])
        send(NEW)
        sql.query("COPY fresh FROM STDIN", "".join(f"{a}\t{b}\n" for a, b in rows).encode())
    for text in COPIES.get(how, []) + SWAPS[swap] + ["ALTER TABLE fresh RENAME TO t"]:
        send(text.format(team=team))
    sql.query("COMMIT")
    counts[f"swapped by {swap}"] += 1


def write(sql, rng, team):
    time.sleep(rng.expovariate(1 / (6 if team == "c" else 0.8)))
    key = next(serial)
    text = f"INSERT INTO t VALUES ({key}, 0)"
    try:
        rng.choice([lambda: sql.query(text), lambda: sql.query("COPY t FROM STDIN", b"%d\t0\n" % key), lambda: sql.pipeline([("INSERT INTO t VALUES ($1, 0)", [key])]),
                    lambda: (sql.query("BEGIN; " + text), time.sleep(rng.random()), sql.query("COMMIT")),
                    lambda: sql.query(f"CREATE TABLE w{key} (i int); {text}; DROP TABLE w{key}")])()
    except SqlError as error:
        if error.code not in ("40003", "57P01"):
            refused.add(key)
        raise
    confirmed[team][key] = now()


def read(sql, rng, team):
    time.sleep(0.3)
    known = set(confirmed[team].copy())
    rows = [int(row[0]) for row in sql.query("SELECT id FROM t WHERE id > 0")]
    for name, wrong in {"lost": known - set(rows), "twice": len(rows) - len(set(rows)), "refused but there": set(rows) & refused}.items():
        if wrong:
            findings[name].append(f"{team} at {now():.1f}: {wrong}")


def take_turn(sql, rng, team):
    time.sleep(rng.random() / 2)
    sql.query("SET statement_timeout = '20s'")
    sql.query("BEGIN")
    sql.query("SELECT pg_advisory_xact_lock(7)")
    number = int(sql.query("SELECT count(*) FROM public.turns")[0][0]) + 1
    if rng.random() < 0.3:
        sql.query(f"CREATE TABLE l{number} (i int); DROP TABLE l{number}")
    sql.query(f"INSERT INTO public.turns VALUES ({number})")
    if rng.random() < 0.2:
        threading.Timer(rng.random() / 20, lambda: (sql.cancel(), sql.cancel())).start()
    sql.query("COMMIT")
    turns.append(number)


def grant(sql, rng, team):
    time.sleep(0.5)
    sql.query(rng.choice(["GRANT pg_create_sink TO {}", "REVOKE pg_create_sink FROM {}", "GRANT SELECT ON public.other TO {}", "REVOKE ALL ON public.other FROM {}"]).format(rng.choice(TEAMS)))


def client(step, team, number):
    rng = random.Random(options.seed * 100 + number)
    while not over:
        sql = None
        try:
            sql = Sql(nodes.port(rng.randrange(3)), 120, user=team)
            for _ in range(5):
                step(sql, rng, team)
                counts[step.__name__] += 1
        except (SqlError, OSError) as error:
            code = describe(error)[:5]
            counts[f"{step.__name__} {code}"] += 1
            if code not in PASSING:
                findings[f"{step.__name__} gets {code}"].append(f"at {now():.2f}: {describe(error)}")
            time.sleep(0.2)
        if sql:
            sql.close()


with Rig() as rig:
    nodes = Nodes(rig, shards=16, log=lambda **death: findings["a node ended"].append(str(death))).up()
    admin, rng = Sql(nodes.port(0)), random.Random(options.seed)
    admin.query("CREATE TABLE turns (n int); CREATE TABLE other (n int); GRANT ALL ON turns TO PUBLIC")
    for team in TEAMS:
        admin.query(f"CREATE USER {team}; CREATE SCHEMA AUTHORIZATION {team}; CREATE SCHEMA attic_{team} AUTHORIZATION {team}")
        Sql(nodes.port(0), user=team).query(f"CREATE TABLE t AS SELECT -i::bigint AS id, 0 AS v FROM generate_series(1, {options.ballast if team == 'c' else 5}) AS i")
    work = [(step, team) for team in TEAMS for step in (migrate, write, write, read, take_turn)] + [(grant, "tidemark")]
    threads = [threading.Thread(target=client, args=(*each, i), daemon=True) for i, each in enumerate(work)]
    [thread.start() for thread in threads]
    began = now()
    while now() < began + options.seconds:
        time.sleep(rng.uniform(8, 20))
        [nodes.start(node) for node in nodes.deaths()]
        if options.faults != "none":
            kind = rng.choice(FAILURES if options.faults == "failures" else options.faults.split(","))
            inject(nodes, kind, rng)
            counts["fault " + kind] += 1
            if not until(nodes.healthy, 120):
                findings["no recovery"].append(f"after {kind}: {nodes.complaint}")
                break
    over = True
    [thread.join(130) for thread in threads]
    for team in TEAMS:
        if not until(lambda: nodes.ask(f"SELECT count(*) FROM {team}.t WHERE id < 0") == [[str(options.ballast if team == "c" else 5)]], 60):
            findings["the first rows differ"].append(team)
        read(Sql(nodes.port(0), user=team), rng, team)
    numbers = sorted(int(row[0]) for row in nodes.ask("SELECT n FROM turns"))
    if numbers != list(range(1, len(numbers) + 1)) or set(turns) - set(numbers):
        findings["turns overlap or are lost"].append(str([n for n, times in collections.Counter(numbers).items() if times > 1]))
print(dict(sorted(counts.items())))
for name, texts in findings.items():
    print(f"{name}: {len(texts)} times", *texts[:4], sep="\n    ")
print("broken: " + "; ".join(findings) if findings else "no confirmed write was lost")
sys.exit(bool(findings))

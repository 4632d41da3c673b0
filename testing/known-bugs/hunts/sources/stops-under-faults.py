#!/usr/bin/env python3
"""Bad events among good ones, in sources that stop, while nodes are killed and frozen. Each stop gets the advised RESUME.

Every read must be the sum of just the good events before its offsets, with no bad event passed unasked. So must a backfill at the end.
Arguments: the seconds to run, and a seed.
"""
import json, os, random, re, signal, sys, threading, time
from rig import Short, SqlError, bar, batch, until

SECONDS, SEED, PARTITIONS = int(sys.argv[1]), int(sys.argv[2]), 4
COLUMNS = "id bigint{}, n int, tags text[], doc jsonb, note text"
TOTALS = "SELECT count(*) AS a, coalesce(sum(n), 0) AS b, coalesce(sum(cardinality(tags)), 0) AS c, coalesce(sum((doc ->> 'x')::int), 0) AS d, coalesce(sum(length(note)), 0) AS e FROM {}"


def check(rig):
    rig.start_broker()
    cluster, kafka, dice = rig.cluster().up("--nodes", 3, "--shards", 8, "--no-warm-up"), rig.producer(), random.Random(SEED)
    sql, logs, asked, end = cluster.session(), {n: [[] for _ in range(PARTITIONS)] for n in ("ev", "up")}, {"ev": set(), "up": set()}, time.time() + SECONDS
    for n in logs:
        kafka.create(n, PARTITIONS)
        sql.query(rig.source(n, COLUMNS.format(" PRIMARY KEY" * (n == "up")), **({"envelope": "upsert"} if n == "up" else {})))
        sql.query(f"CREATE MATERIALIZED VIEW {n}_v AS " + TOTALS.format(n))

    def produce():
        while time.time() < end:
            n, partition, records = dice.choice(list(logs)), dice.randrange(PARTITIONS), []
            for _ in range(dice.choice([1, 3, 50, 1500])):
                row = {"id": dice.randrange(500) * PARTITIONS + partition, "n": dice.randrange(100), "tags": ["t"] * dice.randrange(4), "doc": {"x": dice.randrange(9)}, "note": "é" * dice.randrange(60)}
                good = json.dumps(row, ensure_ascii=dice.random() < 0.1).encode()
                records.append((row, good))
            if dice.random() < 0.25:
                for _ in range(dice.choice([1, 1, 2])):
                    at = dice.choice([0, len(records) - 1, dice.randrange(len(records))])
                    row = {"id": 9000 + partition, "note": "x", "tags": ["a"], "n": 1}
                    records[at] = (None, dice.choice([b"{", json.dumps({**row, "n": "x"}).encode(), json.dumps({**row, "tags": 5}).encode(), json.dumps({**row, "n": 1 << 40}).encode()]))
                    # An upsert's bad record would leave its row in doubt, so the next one deletes that.
                    records.insert(at + 1, ("gone", None)) if n == "up" else None
            logs[n][partition] += [row for row, _ in records]
            kafka.append(n, batch([(str(row["id"] if isinstance(row, dict) else 9000 + partition).encode(), value) for row, value in records], dice.random() < 0.5), partition)
            time.sleep(0.4)

    def disturb():
        own = random.Random(SEED + 1)
        while time.time() < end - 15:
            time.sleep(10)
            pid = own.choice(cluster.nodes)["pid"]
            if own.random() < 0.5:
                os.kill(pid, signal.SIGKILL), time.sleep(4), cluster.up()
            else:
                os.kill(pid, signal.SIGSTOP), time.sleep(4), os.kill(pid, signal.SIGCONT)

    def expected(n, offsets):
        rows = [row for partition, offset in offsets.items() for row in logs[n][partition][:offset] if isinstance(row, dict)]
        rows = list({row["id"]: row for row in rows}.values()) if n == "up" else rows
        return " | ".join(str(sum(map(f, rows))) for f in (lambda r: 1, lambda r: r["n"], lambda r: len(r["tags"]), lambda r: r["doc"]["x"], lambda r: len(r["note"])))

    threads, reads, done = [threading.Thread(target=f) for f in (produce, disturb)], 0, set()
    [thread.start() for thread in threads]
    try:
        while time.time() < end + 120 and len(done) < 2:
            try:
                sql = cluster.session(random.randrange(3), timeout=10)
                for n in logs:
                    for error in sql.query(f"SELECT error FROM tidemark.sources WHERE name = '{n}' AND state = 'stopped'"):
                        found = re.search(r"RESUME WITH \(reject = '(\d+):(\d+)'\)", error)
                        if not found or logs[n][int(found[1])][int(found[2])] is not None:
                            raise Short("a needless stop: " + error)
                        asked[n].add((int(found[1]), int(found[2])))
                        if refusal := sql.refusal(f"ALTER SOURCE {n} {found[0]}"):
                            print(refusal)
                        random.random() < 0.7 or sql.query(f"ALTER SOURCE {n} PAUSE; ") or sql.refusal(f"ALTER SOURCE {n} RESUME")
                    try:
                        rows = sql.query(f"SELECT v.*, partition_id, next_offset FROM {n}_v v, tidemark.source_offsets WHERE source = '{n}'")
                    except SqlError:
                        continue
                    offsets = dict(map(int, row.split(" | ")[5:]) for row in rows)
                    if not rows:
                        continue
                    passed = {(k, at) for k, offset in offsets.items() for at, row in enumerate(logs[n][k][:offset]) if row is None}
                    if passed - asked[n] or not rows[0].startswith(expected(n, offsets) + " | "):
                        raise Short(f"{n} gives {rows}, and not {expected(n, offsets)}. Passed unasked: {passed - asked[n]}")
                    reads += 1
                    if not threads[0].is_alive() and all(offsets[k] == len(logs[n][k]) for k in offsets):
                        done.add(n)
            except (SqlError, OSError):
                time.sleep(0.2)
    finally:
        end = 0
        [thread.join() for thread in threads]
    sql = cluster.session()
    if len(done) < 2:
        raise Short(f"no end: {sql.read('SELECT name, state, lag_events, error FROM tidemark.sources')} {sql.refusal('TABLE up_v')}")
    for n in logs:
        sql.query(f"CREATE MATERIALIZED VIEW {n}_w AS " + TOTALS.format(n) + " WHERE id >= 0")
        rejected = int(sql.read(f"SELECT count(*) FROM tidemark.rejected_events WHERE source = '{n}'")[0])
        if not until(lambda: sql.read(f"TABLE {n}_w") == sql.read(f"TABLE {n}_v"), 5) or rejected != len(asked[n]):
            raise Short(f"{n}: the backfill gives {sql.read(f'TABLE {n}_w')}, and {rejected} of {len(asked[n])} are listed as rejected")
    return f"{reads} reads hold, with {[len(each) for each in asked.values()]} stops in {[sum(map(len, log)) for log in logs.values()]} events"


bar(check)

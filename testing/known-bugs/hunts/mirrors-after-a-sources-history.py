#!/usr/bin/env python3
"""Checks that an exact mirror is followed whatever its source has been through, that the totals stay exact, and that one with another last record is refused.

The sources have had rejected events, a rest without views, a late start, an accepted gap, an archive, a pause, and the loss of a node under a trickle.
Afterwards each goes back to its first brokers. Run it as testing/known-bugs/README.md says. It takes about three minutes.
"""
import collections, os, signal, time

from operatorlib import answer, small, state
from rig import Rig, Short, bar, parts, until

OPTIONS = {"rejects": {"on_error": "reject"}, "rested": {}, "late": {"start_at": "latest"}, "gap": {}, "archived": {}, "paused": {}, "differs": {},
           **{f"trickle{i}": {} for i in range(4)}}


def check(rig):
    with Rig() as abroad:
        rig.start_broker(), abroad.start_broker()
        cluster, counts = small(rig, nodes=3), collections.Counter()
        sql, logs = cluster.session(), [rig.producer(), abroad.producer()]

        def produce(topic, events, counted=True):
            for _ in range(events):
                value = b'{"id":%d}' % time.monotonic_ns()
                [log.send(topic, None, value) for log in logs]
            counts[topic] += events * counted

        def count(topic, suffix=""):
            sql.read(f"CREATE MATERIALIZED VIEW n_{topic}{suffix} AS SELECT count(*){', max(id) > 0 AS positive' * bool(suffix)} FROM {topic}")

        OPTIONS["archived"]["archive"] = f"file://{rig.folder}/archive"
        for topic, options in OPTIONS.items():
            [log.create(topic) for log in logs]
            produce(topic, 5, topic != "late"), sql.read(rig.source(topic, "id bigint", **options)), count(topic)
        [log.send("rejects", None, b"bad") for log in logs]
        sql.query("DROP MATERIALIZED VIEW n_rested"), produce("rested", 30), count("rested")
        sql.query("ALTER SOURCE gap PAUSE"), produce("gap", 10, False), produce("gap", 1), [log.delete_before("gap", 15) for log in logs]
        sql.query("ALTER SOURCE gap RESUME WITH (history = 'available')")
        [log.send("differs", None, b'{"id":%d}' % i) for i, log in enumerate(logs)]
        sql.query("ALTER SOURCE paused PAUSE"), produce("paused", 3)
        for step in range(10):
            step == 3 and os.kill(cluster.nodes[2]["pid"], signal.SIGKILL)
            [produce(f"trickle{i}", 1) for i in range(4)], time.sleep(0.2)
        time.sleep(10)

        def move(topic, brokers, suffix):
            sql.read(f"ALTER SOURCE {topic} SET (brokers = '{brokers}')")
            error = sql.refusal(f"ALTER SOURCE {topic} RESUME WITH (mirror = 'same_offsets')")
            if bool(error) != (topic == "differs"):
                raise Short(error or "it is followed")
            if error:
                return "refused"
            produce(topic, 2)
            if not until(lambda: answer(sql, f"TABLE n_{topic}") == [str(counts[topic])], 15):
                raise Short(f"{answer(sql, f'TABLE n_{topic}')} for {counts[topic]}: {state(sql, topic)}")
            if topic != "gap":
                count(topic, suffix)
                if (rows := answer(sql, f"TABLE n_{topic}{suffix}")) != [f"{counts[topic]} | t"]:
                    raise Short(f"a backfill gives {rows} for {counts[topic]}")
            return "exact"

        return parts({f"{topic} {suffix}": lambda topic=topic, brokers=brokers, suffix=suffix: move(topic, brokers, suffix)
                      for brokers, suffix in ((abroad.brokers, "there"), (rig.brokers, "back")) for topic in OPTIONS if (topic, suffix) != ("differs", "back")})


bar(check)

#!/usr/bin/env python3
"""Ordinary compaction makes RESUME call an exact mirror different, so an upsert source cannot go on after a lost region.

Steps: a compacted topic and its mirror get the same records. The last two change one key. The source counts all, and a backup has that.
The mirror's cleaner removes the first of the two, which no view needs. The region is lost, and a copy goes through "A lost region" in docs/backup.md.
Right: there is a way on with the views. It tries the manual's statement, also with history = 'available'. CONTROL=1 gives the two records different keys.
"""
import time

from operatorlib import CONTROL, backed_up, expect, refused, small
from rig import Rig, Short, bar, until


def check(rig):
    with Rig() as abroad:
        rig.start_broker(), abroad.start_broker()
        original, url = small(rig), f"file://{rig.folder}/backup"
        sql, logs = original.session(), [rig.producer(), abroad.producer()]

        def produce(logs, item, on_hand):
            for log in logs:
                log.send("stock", b'{"id":%d}' % item, b'{"id":%d,"on_hand":%d}' % (item, on_hand))

        for log in logs:
            log.create("stock", 1, {"cleanup.policy": "compact", "segment.ms": 1000, "min.cleanable.dirty.ratio": 0.01})
        sql.query(rig.source("stock", "id int PRIMARY KEY, on_hand int", envelope="upsert"))
        sql.query("CREATE MATERIALIZED VIEW total AS SELECT sum(on_hand) FROM stock")
        for item, on_hand in (1, 1), (2, 1), (3, 0 if CONTROL else 5), (4 if CONTROL else 3, 4):
            produce(logs, item, on_hand)
        expect(sql, "TABLE total", ["6"])
        sql.query(f"CREATE BACKUP offsite WITH (url = '{url}')"), backed_up(sql)
        original.down(), rig.broker.kill(), time.sleep(2)
        produce(logs[1:], 9, 1)
        if not until(lambda: CONTROL or not logs[1].holds("stock", 2), 60):
            raise OSError("the mirror was not compacted")
        sql = small(rig, "--restore", url, "--paused").session()
        sql.query(f"ALTER SOURCE stock SET (brokers = '{abroad.brokers}')")
        if error := refused(sql, "ALTER SOURCE stock RESUME WITH (mirror = 'same_offsets')"):
            if other := sql.refusal("ALTER SOURCE stock RESUME WITH (mirror = 'same_offsets', history = 'available')"):
                raise Short(f"there is no way on: {error}; with history = 'available': {other}")
        expect(sql, "TABLE total", ["7"])
        return "the source follows the mirror"


bar(check)

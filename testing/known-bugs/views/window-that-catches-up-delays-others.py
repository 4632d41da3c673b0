"""Beside window functions that are behind, other views trail too.

Steps: a view has running totals over four large partitions. Events come in no order, so each batch rewrites most rows, and the view falls behind.
Right: from then on, a cheap view of the same source trails by at most 2 s. CONTROL=1 has no window.
"""
import os, random, time

from ages import CheapView
from rig import bar, batch


def check(rig):
    cheap = CheapView(rig)
    if not os.environ.get("CONTROL"):
        cheap.sql.read("CREATE MATERIALIZED VIEW running AS SELECT id, sum(id) OVER (PARTITION BY id % 4 ORDER BY id) FROM e WHERE id IS NOT NULL")
    ids = random.Random(1).sample(range(10**9), 600_000)
    batches = [batch([(None, b'{"id": %d}' % each) for each in ids[at:at + 5000]], compress=True) for at in range(0, len(ids), 5000)]

    def send(some):
        for number, events in enumerate(some):
            cheap.kafka.append("e", events, number % 4)
            time.sleep(0.25)

    send(batches[:60])
    return cheap.stays_fresh(lambda: send(batches[60:]), 10)


bar(check)

"""A transaction that creates hundreds of sources makes the other views stale, on three CPUs.

Steps: create 450 sources of empty topics, with a view each, in one transaction.
Right: a cheap view of another source trails by at most 2 s.
"""
import time

from ages import CheapView
from rig import bar

TOPICS = [f"t{i}" for i in range(450)]


def check(rig):
    cheap = CheapView(rig)
    for topic in TOPICS:
        cheap.kafka.create(topic)
    time.sleep(8)
    statements = ";".join(
        f"{rig.source(topic, 'id int')}; CREATE MATERIALIZED VIEW v{topic} AS SELECT id, count(*) FROM {topic} GROUP BY 1" for topic in TOPICS)
    return cheap.stays_fresh(lambda: cheap.sql.query(statements), 3)


bar(check)

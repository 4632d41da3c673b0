"""Until a costly view is left behind, the other views are stale.

Steps: on nodes that have just started, send 30,000 events to a view with a slow formula over an aggregate.
Right: a cheap view of the same source trails by at most 2 s.
"""
from ages import CheapView
from rig import bar, batch

FORMULA = "length(regexp_replace(repeat(md5((id + n)::text), 200), '[0-9]+', 'x', 'g'))"


def check(rig):
    cheap = CheapView(rig)
    cheap.sql.read(f"CREATE MATERIALIZED VIEW dear AS SELECT sum({FORMULA}) FROM (SELECT id, count(*) n FROM e GROUP BY id) x")
    events = batch([(None, b'{"id": %d}' % i) for i in range(30000)], compress=True)
    return cheap.stays_fresh(lambda: cheap.kafka.append("e", events), 15)


bar(check)

#!/usr/bin/env python3
"""A payment is a union of Card and Cash, which both have cents. Card's is renamed, with an alias, and becomes NULL in silence.

Right: the source stops, or the sum is 11. CONTROL=1 gives Cash a field of another name.
"""
from decoderlib import CONTROL, Bench, record
from rig import bar


def check(rig):
    bench, cash = Bench(rig), record("Cash", **{"coins" if CONTROL else "cents": "long"})
    bench.send_avro("bills", record("Bill", payment=[record("Card", cents="long"), cash]), {"payment": {"cents": 1}})
    bench.create("bills", "payment jsonb", "SELECT sum((payment ->> 'cents')::int) FROM bills")
    card = {**record("Card"), "fields": [{"name": "amount", "type": "long", "aliases": ["cents"]}]}
    bench.send_avro("bills", record("Bill", payment=[card, cash]), {"payment": {"amount": 10}})
    return bench.stops_or_gives("bills", ["11"])


bar(check)

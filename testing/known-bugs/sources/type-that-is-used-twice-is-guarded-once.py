#!/usr/bin/env python3
"""A line has two fields of the type Money, whose field is renamed. The stop names only net.cents. After its advice, tax.cents is NULL in silence.

Right: a stop names lines.tax.cents. CONTROL=1 gives the two fields types of their own.
"""
import re
from decoderlib import CONTROL, Bench, record
from rig import Short, bar


def bill(name, n):
    line = record("Line", net=record("Money", **{name: "long"}), tax=record("Tax", **{name: "long"}, rate="long") if CONTROL else "Money")
    return record("Bill", lines={"type": "array", "items": line}), {"lines": [{"net": {name: n}, "tax": {name: n, "rate": 0}}]}


def check(rig):
    bench = Bench(rig)
    bench.send_avro("bills", *bill("cents", 1))
    bench.create("bills", "lines jsonb", "SELECT sum((l -> 'tax' ->> 'cents')::int) FROM bills, jsonb_array_elements(lines) l")
    bench.send_avro("bills", *bill("amount", 10))
    if "lines.tax.cents" in (error := bench.stop("bills")):
        return error
    bench.sql.query(re.search("run (ALTER .* RESUME)", error)[1])
    if (rows := bench.answer("bills")) == ["1"]:
        raise Short(f"the sum is {rows} instead of 11, and the only stop was: {error}")
    return rows


bar(check)

#!/usr/bin/env python3
"""Names that a view reads go from an Avro schema, with no stop: a record becomes a number, an array becomes a record, or a sorted enum's symbol is renamed.

Right: the source stops. CONTROL=1 renames each in its place.
"""
from decoderlib import CONTROL, Bench, record
from rig import bar, parts

OLD, NEW = record("Money", cents="long"), record("Money", amount="long")


def array(items):
    return {"type": "array", "items": items}


def enum(*symbols):
    return {"type": "enum", "name": "State", "symbols": symbols}


def check(rig):
    bench = Bench(rig)

    def trial(name, columns, counted, first, second, **options):
        bench.send_avro(name, record("Bill", x=first[0]), {"x": first[1]})
        bench.create(name, columns, f"SELECT count(*) FROM {name} WHERE {counted}", **options)
        bench.send_avro(name, record("Bill", x=second[0]), {"x": second[1]})
        return bench.stops_or_gives(name, ["2"])

    return parts({
        "number": lambda: trial("numbers", "id int PRIMARY KEY, x jsonb", "x ->> 'cents' = '1'", (OLD, {"cents": 1}), (NEW, {"amount": 1}) if CONTROL else ("long", 1), envelope="upsert"),
        "array": lambda: trial("arrays", "x jsonb", "x -> 0 ->> 'cents' = '1'", (array(OLD), [{"cents": 1}]), (array(NEW), [{"amount": 1}]) if CONTROL else (OLD, {"cents": 1})),
        "enum": lambda: trial("enums", "x text", "x = 'PAID'", (enum("NEW", "PAID", "SENT"), "PAID"), (enum("NEW", "SETTLED", "SENT") if CONTROL else enum("NEW", "SENT", "SETTLED"), "SETTLED"))})


bar(check)

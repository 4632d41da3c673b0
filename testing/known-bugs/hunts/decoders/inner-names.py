#!/usr/bin/env python3
"""Names that change inside columns, read in many ways, with the advice that follows. PYTHONPATH needs testing/known-bugs and its hunts/sources."""
import struct, tempfile, time
from probes import FAULTS, SUBJECTS, Schemas, register, run
from rig import avro, bar, framed, varint

REGISTRY, PROBES = [], []
rec = lambda name, **fields: {"type": "record", "name": name, "fields": [{"name": n, "type": t} for n, t in fields.items()]}
enum = lambda *symbols: {"type": "enum", "name": "State", "symbols": symbols}
many = lambda items: {"type": "array", "items": items}
CENTS = "SELECT sum((price ->> 'cents')::bigint) FROM {}"
UPSERT = dict(envelope="upsert")


def schema_of(value):
    if isinstance(value, dict):
        return {"type": "struct", "fields": [{"field": n, **schema_of(v)} for n, v in value.items()]}
    return {"type": "array", "items": schema_of(value[0])} if isinstance(value, list) else {"type": "int64"}


def trial(name, kind, columns, views, first, second, after=lambda p: None, between=lambda p: None, **options):
    def probe(p):
        def send(number, event):
            if kind == "json":
                value = {"schema": schema_of(event), "payload": event}
            else:
                register(name, number, event[0])
                number == 2 and between(p)
                value = struct.pack(">bi", 0, number) + event[1] if isinstance(event[1], bytes) else framed(number, *event)
            p.send(name, value, str(number) if "envelope" in options else None)
        p.kafka.create(name), send(1, first)
        p.source(name, columns, format=kind, **options, **{} if kind == "json" else {"registry": f"{REGISTRY[0]}/{name}"})
        p.do(*(f"CREATE MATERIALIZED VIEW {name}_{i} AS " + view.replace("{}", name) for i, view in enumerate(views)))
        time.sleep(1), send(2, second)
        p.error = p.stop(name)
        if after(p) is None and p.error:
            p.follow(p.error), p.stop(name, 1)
        p.show(*(f"TABLE {name}_{i}" for i in range(len(views))))
    probe.__name__ = name
    PROBES.append(probe)


def money(wrap=lambda t: t, value=lambda v: v):
    return [(rec("Bill", price=wrap(rec("Money", **{n: "long"}))), {"price": value({n: c})}) for n, c in (("cents", 1), ("amount", 10))]


for i, read in enumerate(["price['cents']", "jsonb_path_query_first(price, '$.cents')", "jsonb_extract_path_text(price, 'cents')", "price #>> '{cents}'", "price ? 'cents'", "(price || '{\"a\":1}') -> 'cents'"]):
    trial(f"form{i}", "avro", "price jsonb", [f"SELECT {read} AS x FROM {{}}"], *money())
trial("as_text", "avro", "price text", ["SELECT price::jsonb ->> 'cents' AS x FROM {}"], *money())
trial("as_json", "avro", "price json", [CENTS], *money())
trial("indexed", "avro", "price jsonb", ["SELECT price -> 0 ->> 'cents' AS x FROM {}"], *money(many, lambda v: [v]))
trial("sql_array", "avro", "price jsonb[]", ["SELECT price[1] ->> 'cents' AS x FROM {}"], *money(many, lambda v: [v]))
trial("optional", "avro", "price jsonb", [CENTS], *money(lambda t: ["null", t]))
trial("upserted", "avro", "id int PRIMARY KEY, price jsonb", [CENTS], *money(), **UPSERT)
twice = [(rec("Bill", price=many(rec("Line", net=rec("Money", **{n: "long"}), tax="Money"))), {"price": [{"net": {n: c}, "tax": {n: c}}]}) for n, c in (("cents", 1), ("amount", 10))]
trial("type_twice", "avro", "price jsonb", ["SELECT sum((l -> 'tax' ->> 'cents')::bigint) FROM {}, jsonb_array_elements(price) l"], *twice)
trial("branches", "avro", "price jsonb", [CENTS], *[(rec("Bill", price=[rec("Card", **{n: "long"}), rec("Cash", cents="long")]), {"price": {n: c}}) for n, c in (("cents", 1), ("amount", 10))])
trial("to_scalar", "avro", "id int PRIMARY KEY, price jsonb", [CENTS], money()[0], (rec("Bill", price="long"), {"price": 10}), **UPSERT)
trial("from_array", "avro", "price jsonb", ["SELECT price -> 0 ->> 'cents' AS x FROM {}"], money(many, lambda v: [v])[0], money()[0])
trial("sorted_enum", "avro", "state text", ["SELECT count(*) FROM {} WHERE state = 'PAID'"], (rec("B", state=enum("NEW", "PAID", "SENT")), {"state": "PAID"}), (rec("B", state=enum("NEW", "SENT", "SETTLED")), {"state": "SETTLED"}))
trial("enum_to_text", "avro", "state text", ["TABLE {}"], (rec("B", state=enum("NEW", "PAID")), {"state": "PAID"}), (rec("B", state="string"), {"state": "PAID"}))
trial("to_map", "avro", "price jsonb", [CENTS], money()[0], (rec("Bill", price={"type": "map", "values": "long"}), varint(1) + avro("string", "cents", {}) + varint(10) + b"\0"))
trial("grows", "avro", "price jsonb", [CENTS, "TABLE {}"], money()[0], (rec("Bill", price=rec("Money", cents="long", tax="long")), {"price": {"cents": 10, "tax": 1}}),
      lambda p: p.show("CREATE MATERIALIZED VIEW grows_late AS SELECT sum((price ->> 'tax')::int) FROM grows", "TABLE grows_late"))


def rejected(p):
    p.show(f"ALTER SOURCE {p.name} RESUME WITH (reject = '0:1')"), time.sleep(2)
    return p.show(f"CREATE MATERIALIZED VIEW {p.name}_late AS " + CENTS.format(p.name), f"TABLE {p.name}_late")


trial("rejected", "avro", "price jsonb", [CENTS], *money(), rejected)
trial("rejected_json", "json", "price jsonb", [CENTS], {"price": {"cents": 1}}, {"price": {"amount": 10}}, rejected)


def late(p):
    text = f"CREATE MATERIALIZED VIEW {p.name}_late AS " + CENTS.format(p.name)
    p.follow(p.show(text))
    return p.show(text, f"TABLE {p.name}_late", f"SELECT state, error FROM tidemark.sources WHERE name = '{p.name}'")


trial("late", "avro", "price jsonb", ["SELECT count(*) FROM {}"], *money(), late)
trial("late_json", "json", "price jsonb", ["SELECT count(*) FROM {}"], {"price": {"cents": 1}}, {"price": {"amount": 10}}, late)
trial("forbidden", "avro", "price jsonb", [CENTS], money()[0], (rec("Bill", price=rec("Money", cents="long"), x="long"), {"price": {"cents": 10}, "x": 1}), between=lambda p: FAULTS.update({p.name: 403}))
trial("unlisted", "avro", "price jsonb", [CENTS], *money(), between=lambda p: SUBJECTS.update({p.name: [1]}))
old, new = {"price": {"cents": 1}}, {"price": {"amount": 10}}
trial("connect", "json", "price jsonb", [CENTS], old, new)
trial("connect_upsert", "json", "id int PRIMARY KEY, price jsonb", [CENTS], old, new, **UPSERT)
trial("connect_beside_whole", "json", "price jsonb", [CENTS, "TABLE {}"], old, new)
trial("connect_with_whole", "json", "price jsonb", ["SELECT price, price ->> 'cents' AS c FROM {}"], old, new)
trial("connect_unnested", "json", "price jsonb", ["SELECT sum((l ->> 'cents')::bigint) FROM {}, jsonb_array_elements(price) l"], {"price": [{"cents": 1}]}, {"price": [{"amount": 10}]})
trial("connect_filtered", "json", "price jsonb", [CENTS + " WHERE price IS NOT NULL"], old, new)
trial("connect_other_view", "json", "price jsonb", [CENTS, "SELECT count(price -> 'amount') FROM {}"], old, new)
trial("odd_names", "json", '"Net Price" jsonb', ["""SELECT "Net Price" ->> 'it''s, "x"' AS x FROM {}"""], {"Net Price": {"it's, \"x\"": 1}}, {"Net Price": {"y": 1}})
trial("odd_spaces", "json", "net_price jsonb", ["SELECT net_price ->> 'a.b ' AS x FROM {}"], {"netPrice": {"a.b ": 1}}, {"netPrice": {"y": 1}})
trial("odd_enums", "avro", "s text[]", ["TABLE {}"], (rec("B", s=many(enum("A", "B"))), {"s": ["B"]}), (rec("B", s=many(enum("A", "C"))), {"s": ["C"]}))
trial("odd_dropped", "avro", "price jsonb", [CENTS, "SELECT count(*) FROM {}"], *money(), lambda p: (p.show("DROP MATERIALIZED VIEW odd_dropped_0", "ALTER SOURCE odd_dropped RESUME"), p.stop(p.name, 3)))
trial("odd_archive", "avro", "price jsonb", ["SELECT count(*) FROM {}"], *money(), late, archive=f"file://{tempfile.mkdtemp()}")
proto = 'syntax = "proto3"; message Bill {{ {} }} message Money {{ {} }}'.format
trial("proto_both", "protobuf", "price jsonb", [CENTS], (proto("Money price = 1;", "int64 cents = 1;"), bytes.fromhex("000a020801")), (proto("Money cost = 1;", "int64 amount = 1;"), bytes.fromhex("000a02080a")))
trial("proto_map", "protobuf", "price jsonb", ["SELECT price -> 'E' ->> 'cents' AS x FROM {}"], *[(proto("map<string, Money> price = 1;", f"int64 {n} = 1;"), bytes.fromhex("000a070a014512020801")) for n in ("cents", "amount")])
trial("proto_oneof", "protobuf", "price jsonb", [CENTS], *[(proto("Money price = 1;", f"oneof k {{ int64 {n} = 1; string s = 2; }}"), bytes.fromhex("000a020801")) for n in ("cents", "amount")])
trial("proto_struct", "protobuf", "price jsonb", [CENTS], *[('syntax = "proto3"; import "google/protobuf/struct.proto"; message B { google.protobuf.Struct price = 1; %s }' % more, b"\0") for more in ("", "int32 x = 2;")])
trial("proto_twice", "protobuf", "id int PRIMARY KEY, price jsonb", ["SELECT sum((price -> 'tax' ->> 'cents')::int) FROM {}"], *[(proto("Price price = 1;", f"int64 {n} = 1;") + " message Price { Money net = 1; Money tax = 2; }", bytes.fromhex("000a080a02080112020801")) for n in ("cents", "amount")], **UPSERT)
flat = [(rec("Bill", x="long", **{n: "long"}), {"x": 0, n: c}) for n, c in (("amount", 1), ("total", 10))]


def aliased_late(p):
    p.follow(p.error), p.show(f"ALTER SOURCE {p.name} SET (aliases = 'amount = total')"), time.sleep(5)
    return p.show(f"TABLE {p.name}")


trial("alias_late", "avro", "id int PRIMARY KEY, x int, amount int", ["TABLE {}"], *flat, aliased_late, **UPSERT)
trial("alias_late_proto", "protobuf", "id int PRIMARY KEY, x int, amount int", ["TABLE {}"], (proto("int32 x = 1; int32 amount = 2;", ""), bytes.fromhex("001001")), (proto("int32 x = 1; int32 total = 3;", ""), bytes.fromhex("00180a")), aliased_late, **UPSERT)
trial("alias_excused", "avro", "id int PRIMARY KEY, x int, amount int", ["TABLE {}"], *flat, aliased_late, missing_fields="*", **UPSERT)


def check(rig):
    rig.start_broker()
    REGISTRY.append(rig.start_registry(Schemas))
    run(rig, rig.cluster().up("--nodes", 1, "--shards", 2, "--no-warm-up", memory="2g"), PROBES)


bar(check)

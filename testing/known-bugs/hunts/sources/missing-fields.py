#!/usr/bin/env python3
"""Fields that go from schemas, and deletes whose key and value differ, with the advice that follows."""
import struct, time
from probes import FAULTS, IDS, SUBJECTS, Schemas, register, run
from rig import bar, framed

REGISTRY = []
record = lambda *names, name="Bill": {"type": "record", "name": name, "fields": [{"name": n, "type": "long"} for n in names]}
struct_of = lambda row: {"type": "struct", "fields": [{"field": n, "type": "int64", "optional": True} for n in row]}
connect = lambda **row: {"schema": struct_of(row), "payload": row}


def avro(p, columns="id bigint, amount bigint", view="SELECT count(*), sum(amount) FROM {}", between=lambda: None, second=None, key=None, **options):
    n, first, second = p.name, record("id", "amount"), second or record("id", "total")
    register(n, 1, first)
    p.source(n, columns, format="avro", registry=f"{REGISTRY[0]}/{n}", **options)
    p.send(n, framed(1, first, dict(id=1, amount=100)), key and "1")
    p.do(f"CREATE MATERIALIZED VIEW {n}_v AS " + view.format(n))
    time.sleep(1)
    register(n, 2, second)
    between()
    p.send(n, framed(2, second, dict(id=2, total=100)), key and "2")
    error = p.stop(n)
    p.show(f"TABLE {n}_v")
    return error


def avro_alias(p):
    p.follow(avro(p), 0), p.stop(p.name, 1), p.show("TABLE avro_alias_v", "CREATE MATERIALIZED VIEW aa2 AS SELECT sum(amount) FROM avro_alias", "TABLE aa2")


def avro_null(p):
    p.follow(avro(p)), p.stop(p.name, 1), p.show("TABLE avro_null_v")


def avro_upsert(p):
    p.follow(avro(p, "id bigint PRIMARY KEY, amount bigint", key=True, envelope="upsert"), 0), p.stop(p.name, 1), p.show("TABLE avro_upsert_v", "TABLE avro_upsert")


def avro_subject_down(p):
    avro(p, between=lambda: FAULTS.update({p.name: 500}))
    del FAULTS[p.name]
    time.sleep(4), p.stop(p.name, 1), p.show(f"TABLE {p.name}_v")


def avro_subject_down_dropped(p):
    avro(p, between=lambda: FAULTS.update({p.name: 500}), second=record("id"))
    del FAULTS[p.name]
    time.sleep(4), p.stop(p.name, 1), p.show(f"TABLE {p.name}_v")


def avro_subject_lags(p):
    avro(p, between=lambda: SUBJECTS.update({p.name: [1]}))
    SUBJECTS[p.name] = [1, 2]
    time.sleep(4), p.stop(p.name, 1), p.show(f"TABLE {p.name}_v")


def avro_old_version_deleted(p):
    avro(p, between=lambda: SUBJECTS.update({p.name: [2]}))


def avro_record_renamed(p):
    avro(p, second=record("id", "total", name="BillV2"))


def avro_namespace(p):
    avro(p, second={**record("id", "total"), "namespace": "v2"})


def avro_filter_only(p):
    avro(p, view="SELECT count(*) FROM {} WHERE amount > 0")


def avro_later_view(p):
    avro(p, view="SELECT count(*) FROM {}")
    p.show("CREATE MATERIALIZED VIEW later AS SELECT count(*), sum(amount) FROM avro_later_view", "TABLE later")
    p.send(p.name, framed(2, IDS[p.name, 2], dict(id=2, total=100))), p.follow(p.stop(p.name), 0), p.show("TABLE later", "TABLE avro_later_view_v")


def avro_path(p):
    avro(p, "id bigint, amount jsonb", "SELECT count(*), count(amount ->> 'x') AS n FROM {}")


def avro_rejecting(p):
    avro(p, on_error="reject")


def avro_reject_one(p):
    avro(p), p.show("ALTER SOURCE avro_reject_one RESUME WITH (reject = '0:1')"), time.sleep(2), p.show("TABLE avro_reject_one_v")


def avro_debezium(p):
    n = p.name
    def envelope(*names):
        return {"type": "record", "name": "Envelope", "namespace": "s.t", "fields": [
            {"name": "before", "type": ["null", {**record(*names, name="Value"), "namespace": "s.t"}]}, {"name": "after", "type": ["null", "Value"]}, {"name": "op", "type": "string"}]}
    register(n, 1, envelope("id", "amount"))
    p.source(n, "id bigint PRIMARY KEY, amount bigint", format="avro", registry=f"{REGISTRY[0]}/{n}", envelope="debezium")
    p.send(n, framed(1, IDS[n, 1], dict(before=None, after=dict(id=1, amount=100), op="c")), '{"id": 1}')
    p.do(f"CREATE MATERIALIZED VIEW {n}_v AS TABLE {n}")
    register(n, 2, envelope("id", "total"))
    p.send(n, framed(2, IDS[n, 2], dict(before=None, after=dict(id=2, total=100), op="c")), '{"id": 2}')
    error = p.stop(n)
    p.show(f"TABLE {n}_v"), p.follow(error, 0), p.stop(n, 1), p.show(f"TABLE {n}_v")


def proto(p):
    n, text = p.name, 'syntax = "proto3"; package shop; message Bill {{ int64 id = 1; {} }}'.format
    register(n, 1, text("int64 amount = 2;"))
    p.source(n, "id bigint, amount bigint", format="protobuf", registry=f"{REGISTRY[0]}/{n}")
    p.send(n, struct.pack(">bi", 0, 1) + bytes([0, 8, 1, 16, 100]))
    p.do(f"CREATE MATERIALIZED VIEW {n}_v AS SELECT count(*), sum(amount) FROM {n}")
    register(n, 2, text("int64 total = 3;"))
    p.send(n, struct.pack(">bi", 0, 2) + bytes([0, 8, 1, 24, 100]))
    p.follow(p.stop(n), 0), p.stop(n, 1), p.show(f"TABLE {n}_v")


def json_(p, columns, first, second, keys=(None, None), view="TABLE {}", **options):
    n = p.name
    p.source(n, columns, **options), p.send(n, first, keys[0])
    p.do(f"CREATE MATERIALIZED VIEW {n}_v AS " + view.format(n))
    p.send(n, second, keys[1])
    error = p.stop(n)
    p.show(f"TABLE {n}_v")
    return error


def read_both(p, columns="id bigint, amount bigint", keys=(None, None), options={}, **more):
    n = p.name
    json_(p, columns, connect(id=1, amount=100, **more), connect(id=2, total=100, **more), keys, "SELECT sum(amount) FROM {}", **options)
    p.show(f"ALTER SOURCE {n} ADD COLUMN total bigint", f"CREATE OR REPLACE MATERIALIZED VIEW {n}_v AS SELECT sum(coalesce(amount, total)) FROM {n}", f"ALTER SOURCE {n} RESUME")
    time.sleep(2), p.stop(n, 1), p.show(f"TABLE {n}_v")


def json_both(p):
    read_both(p)


def json_both_spare(p):
    read_both(p, shop=7)


def json_both_upsert(p):
    read_both(p, "id bigint PRIMARY KEY, amount bigint", ("1", "2"), dict(envelope="upsert"))


def json_one_column(p):
    json_(p, "id bigint PRIMARY KEY, amount bigint", connect(amount=100), connect(total=100), ("1", "2"), envelope="upsert")


def json_one_column_events(p):
    json_(p, "amount bigint", connect(id=1, amount=100), connect(id=2, total=100))


def json_record_columns(p):
    json_(p, "id bigint, k text, o bigint, t timestamptz", connect(id=1, x=1), connect(id=2, x=1), ("a", "b"), key_column="k", offset_column="o", timestamp_column="t")


def json_payload_first(p):
    turned = lambda event: dict(reversed(event.items()))
    json_(p, "id bigint, amount bigint", turned(connect(id=1, amount=100)), turned(connect(id=2, total=100)))


def json_odd_names(p):
    p.follow(json_(p, 'id bigint, "Amount, net" bigint', connect(id=1, **{"Amount, net": 1}), connect(id=2, total=100))), p.show(f"TABLE {p.name}_v")


def json_added(p):
    json_(p, "id bigint", connect(id=1), connect(id=2))
    p.do("ALTER SOURCE json_added ADD COLUMN amount bigint", "CREATE MATERIALIZED VIEW ja AS TABLE json_added")
    p.send(p.name, connect(id=3, x=1)), p.stop(p.name, 3)
    text = p.show("SHOW CREATE SOURCE json_added")[0]
    p.show(text[text.index("CREATE"):].replace("json_added", "json_added2", 1), "CREATE MATERIALIZED VIEW ja2 AS TABLE json_added2")


def json_debezium(p):
    change = lambda **row: {"schema": {"type": "struct", "fields": [{**struct_of(row), "field": "before"}, {**struct_of(row), "field": "after"}, {"field": "op", "type": "string"}]},
                            "payload": {"before": None, "after": row, "op": "c"}}
    p.follow(json_(p, "id bigint PRIMARY KEY, amount bigint", change(id=1, amount=1), change(id=2, total=1), ('{"id":1}', '{"id":2}'), envelope="debezium")), p.show(f"TABLE {p.name}_v")


def differing_delete(p):
    n = p.name
    error = json_(p, "id text PRIMARY KEY, amount bigint", {"op": "c", "after": {"id": "a", "amount": 1}}, {"op": "d", "before": {"id": "a"}}, ('{"id":"a"}', '{"id":"A"}'), envelope="debezium")
    p.follow(error, 0, n), p.show(f"TABLE {n}_v", f"SELECT * FROM {n} WHERE id = 'a'")
    p.send(n, None, '{"id":"A"}'), p.send(n, None, '{"id":"a"}'), time.sleep(2), p.show(f"TABLE {n}_v")


def equal_keys(p):
    json_(p, "id numeric(9, 2), at timestamptz, f float8, amount bigint, PRIMARY KEY (id, at, f)",
          {"op": "c", "after": {"id": 1.5, "at": "2027-01-01T00:00:00Z", "f": 0.0, "amount": 1}}, {"op": "d", "before": {"id": "1.50", "at": "2027-01-01T01:00:00+01:00", "f": -0.0}},
          ['{"id":1.5,"at":"2027-01-01T00:00:00Z","f":0}'] * 2, envelope="debezium")


def placeholder_before(p):
    json_(p, "sku text PRIMARY KEY, amount bigint", {"op": "c", "after": {"sku": "a", "amount": 1}}, {"op": "d", "before": {"sku": "", "amount": 0}}, ['{"sku":"a"}'] * 2, envelope="debezium")


def check(rig):
    rig.start_broker()
    REGISTRY.append(rig.start_registry(Schemas))
    run(rig, rig.cluster().up("--nodes", 1, "--shards", 4, "--no-warm-up", memory="2g"),
        [f for n, f in globals().items() if n.startswith(("avro_", "json_", "proto", "differing", "equal", "placeholder")) and n != "json_"])


bar(check)

"""Sends PostgreSQL's types through a real Debezium in several configurations, and prints each value that a source then serves differently.

Each type has a table. Its values come by the snapshot and by inserts, and then an update leaves them as they are. Refusals are printed too.
From the project's folder: PYTHONPATH=testing/known-bugs python3 testing/known-bugs/hunts/clients/debezium-types.py
"""
import sys, time
from debeziumlib import Connect, postgres
from rig import SqlError, bar, until


def large(aggregate):
    return f"(SELECT {aggregate} FROM generate_series(1, 3000) n, md5(n::text) h)"


# PostgreSQL's type, the source's, and the values.
TYPES = [
    ("numeric", "numeric", ["1.50", "'NaN'", "1e30", "-0.000000000000000000001", "1000", "'Infinity'"]),
    ("numeric(12,2)", "numeric(12,2)", ["1234.00", "-0.01", "0", "-26583.12"]),
    ("real", "real", ["0.1", "'NaN'", "'-Infinity'", "16777217", "1e-40", "'-0'"]),
    ("float8", "float8", ["0.1", "'Infinity'", "1e-320", "'-0'"]),
    ("date", "date", ["'1500-02-28'", "'0044-03-15 BC'", "'infinity'", "'12345-01-01'", "'1970-01-01'", "'2027-01-04'"]),
    ("timestamp", "timestamp", ["'1500-02-28 01:02:03.000004'", "'infinity'", "'-infinity'", "'1969-12-31 23:59:59.999999'", "'9999-12-31 23:59:59.999999'", "'1970-01-01'"]),
    ("timestamp(3)", "timestamp(3)", ["'2027-01-04 01:02:03.004'", "'infinity'", "'-infinity'", "'1970-01-02'"]),
    ("timestamptz", "timestamptz", ["'1800-01-01 00:00+01'", "'infinity'", "'0044-03-15 00:00Z BC'", "'2027-01-04 01:02:03.000004+05:30'"]),
    ("time", "time", ["'24:00'", "'00:00:00.000001'", "'12:00'"]),
    ("time(2)", "time(2)", ["'01:02:03.45'"]),
    ("interval", "interval", ["'1 mon 2 days 03:04:05.678'", "'-1 year -2 mons +3 days -04:05:06.5'", "'-0.5 s'", "'100000 hours'", "'15 min'"]),
    ("interval[]", "interval[]", ["'{1 day}'"]),
    ("text", "text", ["''", "'null'", "E'\\\\x41'", large("string_agg(h, '')")]),
    ("char(5)", "char(5)", ["'a'", "''"]),
    ("bytea", "bytea", ["''", "'\\x00ff'", "'\\xd76df8'", large("decode(string_agg(h, ''), 'hex')")]),
    ("jsonb", "jsonb", ["'null'", "'\"a\"'", "'\"12\"'", "'12.50'", "'{\"a\": 1e2}'", "'\"\"'", large("jsonb_agg(h)")]),
    ("json", "json", ["'null'", "' {\"a\":  1, \"a\": 2} '", large("json_agg(h)")]),
    ("jsonb[]", "jsonb[]", ["ARRAY['null', '\"a\"', '{}', NULL]::jsonb[]", large("array_agg(to_jsonb(h))")]),
    ("text[]", "text[]", ["'{}'", "'{NULL,\"NULL\",\"\"}'", large("array_agg(h)")]),
    ("varchar[]", "text[]", [large("array_agg(h)")]),
    ("char(32)[]", "text[]", [large("array_agg(h)")]),
    ("uuid[]", "uuid[]", [large("array_agg(h::uuid)")]),
    ("bigint[]", "bigint[]", [large("array_agg(hashtextextended(h, 1))")]),
    ("date[]", "date[]", ["'{2027-01-04,infinity}'", large("array_agg(date '2027-01-04' + hashtext(h) % 30000)")]),
    ("timestamp[]", "timestamp[]", ["'{2027-01-04 01:02:03.456789}'"]),
    ("timestamptz[]", "timestamptz[]", ["'{2027-01-04 01:02:03.456789+02}'"]),
    ("numeric[]", "numeric[]", ["'{1.50,1234,NULL}'"]),
    ("inet[]", "text[]", [large("array_agg('1.0.0.0'::inet + abs(hashtext(h)))")]),
    ("mood[]", "text[]", ["'{ok,sad}'"]),
    ("mood", "text", ["'sad'"]),
    ("hstore", "jsonb", ["'a=>1,b=>NULL'", large("hstore(array_agg(h), array_agg(h))")]),
    ("xml", "text", [large("xmlelement(name a, string_agg(h, ''))")]),
    ("citext", "text", [large("string_agg(h, '')")]),
    ("tsvector", "text", ["'a b'", large("to_tsvector('simple', string_agg(h, ' '))")]),
    ("note", "text", ["'a'", large("string_agg(h, '')")]),
    ("doc", "jsonb", ["'{}'", large("jsonb_agg(h)")]),
    ("bit(10)", "text", ["'0000000101'"]),
    ("varbit", "text", ["'00101'", "''"]),
    ("money", "numeric", ["'1234.56'", "'-0.01'"]),
    ("boolean", "boolean", ["true", "false"]),
]
JSON = "org.apache.kafka.connect.json.JsonConverter"
BARE = {"value.converter": JSON, "value.converter.schemas.enable": "false", "value.converter.replace.null.with.default": "false",
        "key.converter": JSON, "key.converter.schemas.enable": "false"}
FLAT = {"transforms": "u", "transforms.u.type": "io.debezium.transforms.ExtractNewRecordState", "transforms.u.add.fields": "op,ts_ms,source.ts_ms,lsn,txId",
        "transforms.u.delete.tombstone.handling.mode": "rewrite", "transforms.u.replace.null.with.default": "false"}
DEFAULTS = {"interval.handling.mode": "numeric", "decimal.handling.mode": "precise"}
STATED = {"on_default_value": "accept", "binary_handling_mode": "bytes"}
WAYS = {"typed": ({}, {"envelope": "debezium"}), "flat": (FLAT, {"envelope": "upsert"}),
        "bare": ({**BARE, "time.precision.mode": "isostring"}, {"envelope": "debezium", "decimal_handling_mode": "string", **STATED}),
        "flatbare": ({**BARE, **FLAT}, {"envelope": "upsert", "timestamp_unit": "microseconds", "json_strings": "parse", **STATED}),
        "flatbare_defaults": ({**BARE, **FLAT, **DEFAULTS}, {"envelope": "upsert", "timestamp_unit": "microseconds", "json_strings": "parse", **STATED}),
        "typed_defaults": (DEFAULTS, {"envelope": "debezium"}), "flat_defaults": ({**FLAT, **DEFAULTS}, {"envelope": "upsert"})}
WAYS = {name: WAYS[name] for name in sys.argv[1:] or WAYS}


def check(rig):
    rig.start_broker()
    port, server = postgres(rig)
    server.query("CREATE EXTENSION hstore; CREATE EXTENSION citext; CREATE TYPE mood AS ENUM ('ok', 'sad'); CREATE DOMAIN note AS text; CREATE DOMAIN doc AS jsonb")

    def insert(first):
        for t, (kind, _, values) in enumerate(TYPES):
            server.query(f"INSERT INTO t{t} VALUES " + ", ".join(f"({first + i}, 0, ({value})::{kind})" for i, value in enumerate(values)))

    for t, (kind, _, _) in enumerate(TYPES):
        server.query(f"CREATE TABLE t{t} (id int PRIMARY KEY, n int, v {kind})")
    insert(100)
    producer = rig.producer()
    connect = Connect(rig, port, {name: way[0] for name, way in WAYS.items()}).start()
    sql = rig.cluster().up("--nodes", 1, "--shards", 2, "--no-warm-up", memory="3g").session()
    until(lambda: connect.logged("Processing messages") >= len(WAYS), 90)
    insert(200), insert(300)
    for t in range(len(TYPES)):
        server.query(f"UPDATE t{t} SET n = 1 WHERE id >= 300")
    for name, (_, options) in WAYS.items():
        for t, (kind, column, _) in enumerate(TYPES):
            producer.create(f"{name}.public.t{t}")
            error = sql.refusal(rig.source(f"{name}{t}", f"id int PRIMARY KEY, n int, v {column}", topic=f"{name}.public.t{t}", **options))
            error = error or sql.refusal(f"CREATE INDEX ON {name}{t} (n)")
            if error:
                print("refused:", name, kind, str(error)[:200], flush=True)
    time.sleep(10)
    for name in WAYS:
        for t, (kind, column, _) in enumerate(TYPES):
            try:
                query = f"SELECT id, n, left(v::{column}::text, 50), length(v::{column}::text) FROM "
                right = {row[:3]: row for row in server.query(query + f"t{t}")}
                for row in sorted(sql.read(query + f"{name}{t}", 2)):
                    if right.get(row[:3]) != row:
                        print("differs:", name, kind, row, "<>", right.get(row[:3]))
            except SqlError as error:
                print("unreadable:", name, kind, str(error)[:150])
            for row in sql.read(f"SELECT min(left(reason, 150)), count(*) FROM tidemark.rejected_events WHERE source = '{name}{t}' HAVING count(*) > 0"):
                print("rejected:", name, kind, row)
            if complaint := sql.complaint(f"{name}{t}"):
                print("stopped:", name, kind, complaint[:150])
    return "done"


bar(check)

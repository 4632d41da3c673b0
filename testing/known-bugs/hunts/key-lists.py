#!/usr/bin/env python3
"""Compares long lists of composite keys with PostgreSQL, for many types, in queries, prepared statements and views. It needs PostgreSQL's server."""
import random

from operatorlib import Postgres, answer, small
from rig import Short, bar

TYPES = {
    "int": ["0", "1", "-1", "2.5", "2.0", "5000000000", "7"], "smallint": ["0", "1", "70000", "-3"], "float8": ["0", "'-0'", "'NaN'", "'Infinity'", "0.1", "1e300"],
    "real": ["0", "'-0'", "'NaN'", "0.1", "0.5", "16777217"], "numeric": ["1", "1.0", "1.00", "1.005", "1e30", "-0.0", "0"], "numeric(10,2)": ["1", "1.005", "1.01", "0", "99999999.99", "1e12"],
    "text": ["''", "'a'", "'a '", "'é'", "'z'", "'A'"], "varchar(3)": ["'a'", "'a '", "'abc'", "'abcd'"], "char(3)": ["'a'", "'a '", "'abc'", "'abcd'", "''"],
    "interval": ["'1 day'", "'24 hours'", "'1 mon'", "'30 days'", "'0'"], "boolean": ["true", "false"],
    "date": ["'2020-01-01'", "timestamp '2020-01-01 00:00'", "timestamp '2020-01-01 01:00'", "'2020-01-02'", "timestamptz '2020-01-02 00:00+00'"],
    "timestamptz": ["'2020-01-01'", "date '2020-01-01'", "'2020-01-01 01:00+01'", "'2020-01-01 00:00:00.0001'"],
    "jsonb": ["'1'", "'1.0'", "'{\"a\":1,\"b\":2}'", "'{\"b\":2,\"a\":1.0}'", "'null'", "'[]'", "'\"a\"'"],
    "int[]": ["'{}'", "'{1}'", "'{1,NULL}'", "'{1,2}'"], "bytea": ["'\\x00'", "''", "'\\xff'", "'\\x0000'"],
    "uuid": ["'00000000-0000-0000-0000-000000000001'", "'ffffffff-0000-0000-0000-000000000001'", "'00000000-0000-0000-ffff-000000000001'"],
}


def check(rig):
    dice, sql, postgres, wrong, compared = random.Random(1), small(rig).session(), Postgres(rig, timezone="UTC").own, [], 0
    for number, (kind, values) in enumerate(TYPES.items()):
        for side in sql, postgres:
            side.refusal(f"CREATE TABLE t{number} (id int PRIMARY KEY, a {kind}, b int)")
        for i, (a, b) in enumerate((a, b) for a in [*values, "NULL"] for b in [*range(4), "NULL"]):
            postgres.refusal(insert := f"INSERT INTO t{number} VALUES ({i}, {a}, {b})") or sql.refusal(insert)
        for turn in range(8):
            pool = dice.sample(values, dice.randint(1, 2)) + ["NULL"] * (turn % 4 == 3)
            keys = [(dice.choice(pool), dice.choice([*range(2 + turn % 3, 60), 0, 1, 0, 1] + ["NULL"] * (turn % 3 == 2))) for _ in range(120)]
            keys.sort(key=lambda key: key[0]) if turn % 2 else None
            listed = f"(a, b) IN ({','.join(f'({a},{b})' for a, b in keys)})" if turn < 4 else f"(b, a) NOT IN ({','.join(f'({b},{a})' for a, b in keys)})"
            query = f"SELECT id, {listed} AS hit FROM t{number}"
            asked = [query, f"SELECT id FROM t{number} WHERE {listed}"]
            pairs = [(each, each) for each in asked]
            if turn in (3, 4) and not sql.refusal(f"CREATE MATERIALIZED VIEW v{number}_{turn} AS {query}"):
                pairs.append((f"TABLE v{number}_{turn}", query))
            for ours, theirs in pairs:
                got, right, compared = answer(sql, ours), answer(postgres, theirs), compared + 1
                if got != right and isinstance(right, list):
                    wrong.append(kind)
                    print(kind, pool, ours[:70], sorted(set(got) ^ set(right))[:6] if isinstance(got, list) else got, flush=True)
    keys = ",".join(f"($1 + {i},$2)" for i in range(50))
    for side in sql, postgres:
        side.query(f"PREPARE p (int, int) AS SELECT id FROM t0 WHERE (a, b) IN ({keys})")
    wrong += [call for call in (f"EXECUTE p({a}, {b})" for a in (-60, -49, 0, 2, "NULL", 7) for b in (0, 1, "NULL")) if answer(sql, call) != answer(postgres, call)]
    if wrong:
        raise Short(f"{len(wrong)} of {compared} differ: {set(wrong)}")
    return f"{compared} agree"


bar(check)

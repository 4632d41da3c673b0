#!/usr/bin/env python3
"""A source that is made again from SHOW CREATE reads its topic's earlier events in the later unit or encoding, with no error.

A column's unit is changed from seconds to milliseconds as the manual says, and another source's bytes from hex to base64. Each source then refuses
a backfill. Its copy no longer has the list of former values, which in 0.6.0 rejected the earlier events.
Right: no wrong value is served. Wrong: a time in 1970, or other bytes. CONTROL=1 gives the copy that list, and RELEASE=0.6.0 runs that release.
"""
import json, os, time
from operatorlib import answer, refused
from rig import Short, bar, parts


def check(rig):
    rig.start_broker()
    cluster = rig.cluster().switch_to(rig.release(os.environ["RELEASE"]) if "RELEASE" in os.environ else None)
    sql, kafka = cluster.up("--nodes", 1, "--shards", 4, "--no-warm-up").session(), rig.producer()

    def trial(name, kind, option, settings, values):
        send = lambda n: sql.query(f"SELECT wait_for_offset('{name}', 0, {kafka.send(name, None, json.dumps({'id': n, 'v': values[n]}).encode())})")
        kafka.create(name), sql.query(rig.source(name, f"id int, v {kind}", **{option: settings[0]}))
        sql.query(f"CREATE MATERIALIZED VIEW {name}_v AS TABLE {name}")
        send(0), sql.query(f"ALTER SOURCE {name} SET ({option} = '{settings[1]}')"), send(1), time.sleep(1)
        print(right := answer(sql, f"TABLE {name}_v"), refused(sql, f"CREATE MATERIALIZED VIEW {name}_w AS SELECT max(v::text) FROM {name}"))
        print(text := sql.query(f"SHOW CREATE SOURCE {name}")[0].replace(f"public.{name}", f"{name}_copy"))
        sql.query(text[:-1] + f", former_{option}s = '{settings[0]}')" if os.environ.get("CONTROL") else text)
        rows = refused(sql, f"CREATE MATERIALIZED VIEW {name}_again AS TABLE {name}_copy") or answer(sql, f"TABLE {name}_again")
        if isinstance(rows, list) and not set(rows) <= set(right):
            raise Short(f"the copy gives {rows}, and the source {right}")
        return rows

    return parts({"unit": lambda: trial("times", "timestamptz", "timestamp_unit", ["v = seconds", "v = milliseconds"], [1800000000, 1800000001000]),
                  "bytes": lambda: trial("blobs", "bytea", "binary_handling_mode", ["hex", "base64"], ["cafebabe", "yv66vg=="])})


bar(check)

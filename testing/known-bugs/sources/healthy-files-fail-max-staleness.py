#!/usr/bin/env python3
"""Under max_staleness = '2s', a view of a healthy source of files is refused to a new subscription, and to a transaction's second query.

Each is tried eight times, after a rest. The source looks for files every 4 s, and only a statement that may take a later epoch waits for a look.
Right: the rows, as for a plain query. Wrong: 57P03. CONTROL=1 runs a plain query just before each try.
"""
import os, time
from operatorlib import files_source, parquet, small
from rig import Short, bar, parts


def check(rig):
    sql = small(rig).session()
    parquet(rig.folder / "lake/1.parquet", {"id": [1]})
    sql.query(files_source("sales", "id int", rig.folder / "lake"))
    sql.query("CREATE MATERIALIZED VIEW sold AS SELECT count(*) FROM sales; CREATE TABLE notes (id int)")
    sql.query("SET max_staleness = '2s'; SET statement_timeout = '1500ms'")

    def trial(*texts):
        errors = []
        for turn in range(8):
            time.sleep(2.5 + turn / 2)
            if os.environ.get("CONTROL"):
                sql.refusal("TABLE sold"), time.sleep(0.2)
            errors += [error for error in map(sql.refusal, texts) if error and error.code != "57014"]
        if errors:
            raise Short(f"{len(errors)} of 8 get {errors[0]}")
        return "none is refused"

    return parts({"subscriptions": lambda: trial("SUBSCRIBE sold"), "transactions": lambda: trial("BEGIN", "TABLE notes", "TABLE sold", "ROLLBACK")})


bar(check)

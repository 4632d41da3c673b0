#!/usr/bin/env python3
"""When a large transaction of PostgreSQL fills the disk, reads of all that source's tables hang, and the source shows `running` without an error.

Steps: a node has a disk of 160 MB, and follows two tables. PostgreSQL inserts 200 MB into one in a single transaction. The other has one row, which never changes.
Right: reads go on with the rows from before the transaction, as docs/postgres.md and the guarantees for a full disk say. Wrong: they wait until they are cancelled.
Afterwards the disk is enlarged, and the rows must be right. CONTROL=1 gives the disk 900 MB from the start. It needs PostgreSQL, and the right to mount a tmpfs.
"""
import shutil, subprocess, time

from operatorlib import CONTROL, Postgres, answer, state
from rig import Short, bar, until
from small_disk import node_on

TOTALS, WIDE = "SELECT count(*) FROM notes", "(SELECT string_agg(md5(i || '-' || j), '') FROM generate_series(1, 30) j)"


def check(rig):
    server = Postgres(rig, fsync="off")
    disk, sql = node_on(rig, "900m" if CONTROL else "160m", "CREATE TABLE own (id int PRIMARY KEY)")
    server.query("CREATE TABLE notes (id int PRIMARY KEY, note text); CREATE TABLE stock (id int PRIMARY KEY, on_hand int); INSERT INTO stock VALUES (1, 5)")
    server.query("CREATE PUBLICATION p FOR TABLE notes, stock")
    server.follow(sql, "notes", "stock")
    server.query(f"INSERT INTO notes SELECT i, {WIDE} FROM generate_series(1, 200000) i")
    sql.query("SET statement_timeout = '20s'")
    fault, deadline = None, time.monotonic() + 60
    while not fault and time.monotonic() < deadline:
        time.sleep(2)
        if (rows := answer(sql, "SELECT on_hand FROM stock WHERE id = 1")) != ["5"]:
            fault = f"with {shutil.disk_usage(disk).free >> 20} MB free, a read of one row gives '{rows}' after 20 s, and the source is {state(sql)!r}"
    if fault:
        print("a table of its own:", answer(sql, "TABLE own"), "DROP:", sql.refusal("DROP TABLE own"), "the large table:", answer(sql, TOTALS), flush=True)
    subprocess.run(["mount", "-o", "remount,size=900m", disk], check=True)
    if not until(lambda: answer(sql, TOTALS) == ["200000"], 60):
        raise Short(f"{fault}; with room, the table has {answer(sql, TOTALS)}: {state(sql)}")
    if fault:
        raise Short(fault + "; with room it goes on")
    return "all reads were answered"


bar(check)

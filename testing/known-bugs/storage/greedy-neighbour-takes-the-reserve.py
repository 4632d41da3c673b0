"""Another program takes every byte of a disk as it comes free, and so gets the node's headroom and reserve.

Needs the right to mount a tmpfs.
One node on 128 MiB has a table of 20 MB. The other program appends to a file in an endless loop, while a client deletes rows of a small table.
Right: DROP TABLE commits, and frees at least half of those rows within 40 s. CONTROL=1 has the program stop once the disk is full.
"""
import sys, time
from rig import Short, bar, until
from small_disk import node_on

FILLER = """
import os, sys
file = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
while True:
    try:
        os.write(file, bytes(1 << 16))
    except OSError:
        if os.environ.get("CONTROL"):
            break
"""


def check(rig):
    disk, sql = node_on(rig, "128m", "CREATE TABLE wide (id int PRIMARY KEY, v text); CREATE TABLE small (id int PRIMARY KEY)")

    def stored():
        try:
            return sum(file.stat().st_size for file in (disk / "a").rglob("*") if file.name not in ("headroom", "reserve"))
        except FileNotFoundError:
            return stored()

    sql.read("INSERT INTO small SELECT generate_series(1, 10000)")
    for first in range(0, 2000, 100):
        sql.read(f"INSERT INTO wide SELECT i, repeat(md5(i::text), 320) FROM generate_series({first}, {first + 99}) i")
    time.sleep(5)
    before = stored()
    rig.spawn("filler", [sys.executable, "-c", FILLER, disk / "filler"])
    row, end = 1, time.monotonic() + 90
    while time.monotonic() < end and not sql.refusal(f"DELETE FROM small WHERE id = {row}"):
        row += 1
    if refusal := sql.refusal("DROP TABLE wide"):
        raise Short(f"after {row} deletes, DROP TABLE gets: {refusal}")
    if not until(lambda: stored() < before - 10e6, 40):
        raise Short(f"the node has {stored() >> 20} MiB after DROP TABLE, and had {before >> 20} before")
    return f"{stored() >> 20} of {before >> 20} MiB are left"


bar(check)

"""A string_agg of 9 MB, which 0.2.0 answers, is refused for needing over 62 MB.

One node of 1500m. 0.2.0 gives up to 19 MB or more, and this build under 8 MB. CONTROL=1 collects 6.4 MB, and passes.
"""
import os
from rig import bar


def check(rig):
    s, rows = rig.cluster().up("--nodes", "1", memory="1500m").session(), 50_000 if os.environ.get("CONTROL") else 70_000
    s.read("CREATE TABLE lines (id int PRIMARY KEY, line text)")
    s.query(f"INSERT INTO lines SELECT i, repeat(md5(i::text), 4) FROM generate_series(1, {rows}) i")
    return s.read("SELECT length(string_agg(line, '')) FROM lines")[0] + " characters"


bar(check)

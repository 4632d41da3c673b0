"""Sinks a and b share a topic, with other keys. The cluster is restored and both are resumed. Only b has a change, and is then dropped.
That copy is backed up and restored. Nothing has reached the topic since that backup, so RESUME of a must pass. CONTROL=1 gives a a change too."""
import os
from rig import Short, bar, until
from sinklib import drained, sink


def check(rig):
    rig.start_broker(); small = ("--nodes", 1, "--shards", 2, "--no-warm-up")
    def restored(c, s, name):
        store = rig.folder / name; store.mkdir()
        s.query(f"CREATE BACKUP {name} WITH (url = 'file://{store}')")
        until(lambda: s.read(f"SELECT 1 FROM tidemark.backups WHERE name = '{name}' AND newest_epoch > 0"), 90); c.down()
        c = rig.cluster().up(*small, "--restore", f"file://{store}")
        return c, c.session()
    c = rig.cluster().up(*small); s = c.session(); rig.producer().create("out")
    for n, row in ("a", 1), ("b", 100):
        for q in f"CREATE TABLE t{n} (id int PRIMARY KEY)", sink(rig, n, "t" + n, key="id", topic="out", parallelism=1, shared_topic="true"), f"INSERT INTO t{n} VALUES ({row})": s.read(q)
        drained(s, n)
    c, s = restored(c, s, "one")
    for q in "ALTER SINK a RESUME", "ALTER SINK b RESUME", "INSERT INTO tb VALUES (101)", *["INSERT INTO ta VALUES (2)"] * bool(os.environ.get("CONTROL")): s.read(q)
    drained(s, "a"); drained(s, "b"); s.read("DROP SINK b"); drained(s, "a")
    c, s = restored(c, s, "two")
    if e := s.refusal("ALTER SINK a RESUME"): raise Short(str(e))
    return "resumed"


bar(check)

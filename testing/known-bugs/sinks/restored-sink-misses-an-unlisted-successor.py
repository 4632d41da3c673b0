"""A restored sink is resumed on a topic that a successor has written, since nothing leads to that one's progress topic.

Release 0.4.0 takes a backup, and then creates the sink again with another progress topic. This release restores the backup.
Right: RESUME gets 55000. CONTROL=1 has this release do all steps.
"""
import os
from rig import Short, bar, until
from sinklib import drained, sink


def check(rig):
    rig.start_broker()
    small, store, cluster = ("--nodes", 1, "--shards", 4, "--no-warm-up"), rig.folder / "store", rig.cluster()
    store.mkdir()
    s = cluster.switch_to(None if os.environ.get("CONTROL") else rig.release("0.4.0")).up(*small).session()
    rig.producer().create("out")
    s.query("CREATE TABLE t (id int PRIMARY KEY)")
    s.query(sink(rig, "out", "t", key="id"))
    s.query(f"CREATE BACKUP b WITH (url = 'file://{store}')")
    if not (drained(s, "out", 90) and until(lambda: s.read("SELECT 1 FROM tidemark.backups WHERE newest_epoch > 0"), 90)):
        raise OSError("the sink or the backup does not start")
    for step in "DROP BACKUP b", "DROP SINK out", sink(rig, "out", "t", key="id", progress_topic="other"), "INSERT INTO t VALUES (1)":
        s.query(step)
    drained(s, "out", 90)
    cluster.down()
    s = rig.cluster().up(*small, "--restore", f"file://{store}").session()
    rows = s.read("SELECT * FROM t")
    refusal = s.refusal("ALTER SINK out RESUME")
    if not refusal:
        raise Short(f"the sink was resumed, although its topic has row 1 and its table has {rows}")
    return refusal


bar(check)

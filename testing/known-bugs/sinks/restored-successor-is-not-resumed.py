"""After a handover, a restored sink takes its predecessor's records for another writer's.

Steps: a sink hands its topic over as the manual says, and the table stays quiet. The cluster is stopped, and restored from its backup.
Right: RESUME goes on, since nothing was sent after the backup (P118). CONTROL=1 has no handover.
"""
from operatorlib import CONTROL, backed_up, small
from rig import Short, bar
from sinklib import drained, sink


def check(rig):
    rig.start_broker()
    cluster, kafka, url = small(rig), rig.producer(), f"file://{rig.folder}/backup"
    sql = cluster.session()
    kafka.create("out"), (rig.folder / "backup").mkdir()
    sql.query("CREATE TABLE stock (id int PRIMARY KEY)"), sql.query("INSERT INTO stock VALUES (1)")
    sql.query(sink(rig, "out", "stock", key="id")), drained(sql, "out")
    CONTROL or sql.query(f"BEGIN; DROP SINK out; {sink(rig, 'out', 'stock', key='id', snapshot='false')}; COMMIT")
    drained(sql, "out"), sql.query(f"CREATE BACKUP offsite WITH (url = '{url}')"), backed_up(sql), cluster.down()
    if error := rig.cluster().up("--nodes", 1, "--no-warm-up", "--restore", url).session().refusal("ALTER SINK out RESUME"):
        raise Short(error)
    return "it is resumed"


bar(check)

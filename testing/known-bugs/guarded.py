"""What the reproductions of limits share."""
import struct
from rig import Short, SqlError, until, is_running
import os, signal


def start(rig, *statements, nodes=1, memory="1g"):
    cluster = rig.cluster().up("--nodes", nodes, "--shards", 8, "--no-warm-up", memory=memory)
    admin = cluster.session()
    for statement in statements:
        admin.read(statement)
    return cluster, admin


def survives(cluster, what, action):
    """The action may be answered or refused, but afterwards all nodes must be there."""
    try:
        action()
        outcome = "answered"
    except (SqlError, OSError) as error:
        outcome = str(error)[:100]
    if until(cluster.deaths, 4):
        until(lambda: len(cluster.dead()) == len(cluster.nodes), 6)
        raise Short(f"{what}: {cluster.deaths()}")
    cluster.session(timeout=30).read("SELECT count(*) FROM pg_class")
    return f"all nodes live; the client saw: {outcome}"


def kill_at_exit(rig, cluster):
    """A node that is stuck would be slow to stop."""
    rig.cleanups.append(lambda: [os.kill(node["pid"], signal.SIGKILL) for node in cluster.nodes if is_running(node["pid"])])


def parse(session, name, sql):
    session.tell(b"P", name.encode() + b"\0" + sql.encode() + b"\0\0\0")


def bind(session, portal, name):
    session.tell(b"B", f"{portal}\0{name}\0".encode() + bytes(6))


def execute(session, portal, rows=0):
    session.tell(b"E", portal.encode() + b"\0" + struct.pack(">i", rows))


def sync(session):
    session.tell(b"S", b"")
    return session.answer([])

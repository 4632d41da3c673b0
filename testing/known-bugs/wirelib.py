"""PostgreSQL's extended protocol, message by message, and small clusters with several users."""
import os, struct

from rig import Session, SqlError

CONTROL = bool(os.environ.get("CONTROL"))


def start(rig, *statements, nodes=1):
    """Returns a small cluster and a session of `tidemark`, which has run the statements."""
    cluster = rig.cluster().up("--nodes", nodes, "--shards", 8, "--no-warm-up")
    admin = cluster.session()
    for statement in statements:
        admin.read(statement)
    return cluster, admin


class Wire(Session):
    """A session whose portals can be bound, run with a row limit, and closed."""

    def __init__(self, port, user="tidemark", timeout=120):
        super().__init__(port, {"user": user}, timeout)

    def bind(self, portal, sql):
        self.tell(b"P", b"\0" + sql.encode() + b"\0\0\0")
        self.tell(b"B", portal.encode() + b"\0\0" + bytes(6))
        return self

    def execute(self, portal, limit=0):
        self.tell(b"E", portal.encode() + b"\0" + struct.pack(">i", limit))
        return self

    def close(self, portal):
        self.tell(b"C", b"P" + portal.encode() + b"\0")
        return self

    def sync(self):
        """Returns the rows, or the error."""
        self.tell(b"S", b"")
        try:
            return self.answer([])
        except SqlError as error:
            return error

    def outcome(self, sql):
        """Returns the rows, or the error."""
        try:
            return self.query(sql)
        except SqlError as error:
            return error

"""What the scripts on a plain Kafka source share."""
import json, os
from rig import SqlError

CONTROL = bool(os.environ.get("CONTROL"))


def start(rig, nodes=1):
    """Returns a cluster, a session and a producer."""
    rig.start_broker()
    cluster = rig.cluster().up("--nodes", nodes)
    return cluster, cluster.session(), rig.producer()


def encoded(value):
    return value if value is None or isinstance(value, bytes) else value.encode() if isinstance(value, str) else json.dumps(value).encode()


def send(kafka, topic, value, key=None, partition=0):
    """Returns the record's offset."""
    return kafka.send(topic, encoded(key), encoded(value), partition)


def answer(sql, query):
    """Returns a query's rows, or None if it is clearly refused."""
    try:
        return sorted(sql.query(query))
    except SqlError as error:
        if error.code not in ("55000", "57P03"):
            raise
        return None

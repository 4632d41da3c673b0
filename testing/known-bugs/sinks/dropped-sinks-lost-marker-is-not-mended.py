"""The brokers lose the marker of a dropped sink's last commit, and its successor does not get it back. ONLY=NAME runs one part.

Steps: a sink sends rows 1 to 3, and is dropped. Kill the broker, cut the marker off the topic's log, and start it. A successor without a snapshot sends row 4.
  old:    release 0.4.0 ran the first sink.
  killed: the successor's node is killed as it writes the marker again, between its two requests. It then starts again. This part holds.
Right: a consumer gets all four rows, or the successor is `stopped`. CONTROL=1 has this release run the first sink, and kills no node.
"""
import json, os, signal, socket, struct, threading
from rig import HOST, Rig, Short, bar, exactly, parts, until
from sinklib import records, sink, status, upserted

END_TXN = 26
CONTROL = os.environ.get("CONTROL")


def relay(port, behind, passes):
    """Stands before a broker, and closes a connection at a request that may not pass."""
    def pump(source, target, take):
        try:
            while data := take(source):
                target.sendall(data)
        except OSError:
            pass
        source.close(), target.close()

    def request(client):
        size = exactly(client, 4)
        body = exactly(client, struct.unpack(">i", size)[0])
        return size + body if passes(body) else None

    server = socket.create_server((HOST, port))
    while client := server.accept()[0]:
        try:
            broker = socket.create_connection((HOST, behind))
        except OSError:
            client.close()
            continue
        for job in (client, broker, request), (broker, client, lambda source: source.recv(1 << 16)):
            threading.Thread(target=pump, args=job, daemon=True).start()


def part(rig, name):
    rig.start_broker()
    cluster = rig.cluster().switch_to(rig.release("0.4.0") if name == "old" and not CONTROL else None)
    s, kafka = cluster.up("--nodes", 1, "--shards", 4, "--no-warm-up").session(), rig.producer()
    kafka.create("out")
    keys = lambda: sorted(json.loads(key)["id"] for key in upserted(records(kafka, "out")))
    create = sink(rig, "out", "t", key="id", parallelism=1, snapshot="false")
    for step in "CREATE TABLE t (id int PRIMARY KEY)", create, "INSERT INTO t VALUES (1), (2), (3)":
        s.query(step)
    if not until(lambda: keys() == [1, 2, 3], 90):
        raise OSError("the sink does not start")
    old_slice = records(kafka, "_tidemark_sink_progress")[-1][1]
    s.query("DROP SINK out")
    cluster.switch_to()
    rig.broker.kill()
    rig.broker.wait()
    log = next((rig.folder / "kafka" / "out-0").glob("*.log"))
    os.truncate(log, log.stat().st_size - 78)

    killed, behind, config = [], next(rig.spare_ports), rig.folder / "kafka.properties"

    def passes(body):
        if name != "killed" or CONTROL or killed or struct.unpack_from(">h", body)[0] != END_TXN or old_slice not in body:
            return True
        os.kill(cluster.nodes[0]["pid"], signal.SIGKILL)
        killed.append(True)

    config.write_text(config.read_text().replace(f"\nlisteners=PLAINTEXT://{rig.brokers}", f"\nlisteners=PLAINTEXT://{HOST}:{behind}"))
    threading.Thread(target=relay, args=(rig.base + 30, behind, passes), daemon=True).start()
    rig.broker = rig.spawn("kafka", rig.broker.args, cwd=rig.folder)
    s, kafka = cluster.up().session(), rig.producer()
    s.read(create)
    s.read("INSERT INTO t VALUES (4)")
    if name == "killed" and not CONTROL:
        if not until(lambda: killed, 60):
            raise OSError("the successor does not write the marker")
        s = cluster.switch_to().up().session()
    if not until(lambda: keys() == [1, 2, 3, 4] or status(s, "out").startswith("stopped"), 30):
        raise Short(f"a consumer gets {keys()}, and the successor shows '{status(s, 'out')}'")
    return f"a consumer gets {keys()}"


def alone(name):
    with Rig() as rig:
        return part(rig, name)


bar(lambda _: parts({name: lambda name=name: alone(name) for name in ("old", "killed") if os.environ.get("ONLY", name) == name}))

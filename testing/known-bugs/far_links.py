"""Three nodes whose links pass through proxies. `delays` holds each node's distance from the others, in seconds.
`rates` holds how many bytes a second each connection to a node carries. `cuts` holds the pairs of nodes, as sets, between which nothing passes.
"""
import contextlib, queue, re, socket, threading, time
from rig import HOST, Session, SqlError, exactly, until

delays, rates, cuts = {}, {}, []


def aside(work, *arguments):
    def quietly():
        with contextlib.suppress(OSError):
            work(*arguments)

    threading.Thread(target=quietly, daemon=True).start()


def carry(source, target, ends, first=b""):
    pending = queue.Queue()

    def deliver():
        while (item := pending.get())[1]:
            time.sleep(max(0, item[0] - time.monotonic()))
            while set(ends) in cuts:
                time.sleep(0.05)
            target.sendall(item[1])
        target.shutdown(socket.SHUT_RDWR)

    aside(deliver)
    try:
        while data := first or source.recv(1 << 14 if ends[1] in rates else 1 << 18):
            pending.put((time.monotonic() + max(delays.get(end, 0) for end in ends), data))
            first = b""
            if ends[1] in rates:
                time.sleep(len(data) / rates[ends[1]])
    finally:
        pending.put((0, b""))


def proxy(port, behind, node):
    def serve(near):
        size = exactly(near, 2)
        greeting = exactly(near, int.from_bytes(size, "big"))
        ends = (int(re.findall(rb"n([0-2])", greeting)[-2]), node)
        with near, socket.create_connection((HOST, behind)) as far:
            [end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1) for end in (near, far)]
            aside(carry, far, near, ends)
            carry(near, far, ends, size + greeting)

    server = socket.create_server((HOST, port))
    while True:
        aside(serve, server.accept()[0])


def start(rig):
    """Returns the nodes' SQL ports and processes, and their numbers with the leader's first."""
    ports = [rig.base + 4 * i for i in range(3)]
    nodes = []
    for i, port in enumerate(ports):
        aside(proxy, port + 2, port + 1, i)
        nodes.append(rig.spawn(f"n{i}", [
            "bin/tidemark", "node", f"--name=n{i}", "--cluster-id=far", f"--data-dir={rig.folder}/n{i}", f"--machine=m{i}", "--no-warm-up", "--memory=512m",
            "--shards=8", "--lanes=1", "--create-cluster", f"--sql={port}", f"--listen={port + 1}", f"--advertise={HOST}:{port + 2}",
            "--coordinators=" + ",".join(f"n{j}={HOST}:{each + 2}" for j, each in enumerate(ports))]))

    def names():
        with contextlib.suppress(OSError, SqlError):
            up = Session(ports[0]).query("SELECT name FROM tidemark.nodes WHERE state = 'up' ORDER BY is_leader DESC")
            return len(up) == 3 and up

    return ports, nodes, [int(name[1]) for name in until(names, 120)]


def move_away(node, hundredths):
    for step in range(5, hundredths + 1):
        delays[node] = step / 100
        time.sleep(0.1)

"""The node that leads the coordinators is far from the two others. It keeps the lead and its work, and the tables trail by over 2 s.

Steps: three nodes read the generator. All links of the leader then take 450 ms each way. After 25 s, another node is read for 20 s.
Right: the median lag is under 2 s. CONTROL=1 puts a node that does not lead as far away.
"""
import contextlib, os, queue, re, socket, statistics, threading, time
from rig import HOST, Session, Short, SqlError, bar, exactly, until

RATE, SHARE_OF_ORDERS = 200, 0.3
delays = {}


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
            target.sendall(item[1])
        target.shutdown(socket.SHUT_RDWR)

    aside(deliver)
    try:
        while data := first or source.recv(1 << 18):
            pending.put((time.monotonic() + max(delays.get(end, 0) for end in ends), data))
            first = b""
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


def check(rig):
    ports = [rig.base + 4 * i for i in range(3)]
    for i, port in enumerate(ports):
        aside(proxy, port + 2, port + 1, i)
        rig.spawn(f"n{i}", [
            "bin/tidemark", "node", f"--name=n{i}", "--cluster-id=far", f"--data-dir={rig.folder}/n{i}", f"--machine=m{i}", "--no-warm-up", "--memory=512m",
            "--shards=8", "--lanes=1", "--create-cluster", f"--sql={port}", f"--listen={port + 1}", f"--advertise={HOST}:{port + 2}",
            "--coordinators=" + ",".join(f"n{j}={HOST}:{each + 2}" for j, each in enumerate(ports))])

    def names():
        with contextlib.suppress(OSError, SqlError):
            up = Session(ports[0]).query("SELECT name FROM tidemark.nodes WHERE state = 'up' ORDER BY is_leader DESC")
            return len(up) == 3 and up

    leader, follower, reader = (int(name[1]) for name in until(names, 120))
    sql, start = Session(ports[reader]), int(time.time())
    sql.read(f"CREATE SOURCE orders (item_id bigint) WITH (connector = 'marketplace', stream = 'orders', start = '{start * 1000}', rate = '{RATE}', items = '100')")
    sql.read("CREATE MATERIALIZED VIEW sold AS SELECT item_id, count(*) AS n FROM orders GROUP BY item_id")
    sql.read("CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM sold")
    for hundredths in range(5, 46):
        delays[follower if os.environ.get("CONTROL") else leader] = hundredths / 100
        time.sleep(0.1)
    time.sleep(25)
    lags, end = [], time.time() + 20
    while (began := time.time()) < end:
        lags.append(began - start - int(sql.read("TABLE total")[0]) / (SHARE_OF_ORDERS * RATE))
        time.sleep(0.05)
    seen = f"the median lag is {statistics.median(lags):.1f} s"
    if statistics.median(lags) > 2:
        raise Short(seen)
    return seen


bar(check)

"""Subscriptions that were cheap when they began become more than their gateway can follow.

1,000 clients each follow a sum of their own over an empty table, which then gets 300,000 rows and keeps changing.

Right: the excess gets 53000, and the others go on. CONTROL=1 has 10 clients.
"""
import collections, os, re, resource, selectors, time
from rig import Short, bar


def check(rig):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster = rig.cluster().up("--no-warm-up", "--shards", 16, memory="2g")
    writer, sockets, errors = cluster.session(1), selectors.DefaultSelector(), collections.Counter()

    def follow(seconds):
        end = time.monotonic() + seconds
        while time.monotonic() < end and not errors["57P03"]:
            for key, _ in sockets.select(0.2):
                errors.update(code.decode() for code in re.findall(rb"ERROR\0C(.{5})", key.fileobj.recv(1 << 16)))
            writer.refusal("UPDATE sales SET amount = amount + 1 WHERE id = 1")

    writer.query("CREATE TABLE sales (id int PRIMARY KEY, amount int)")
    for n in range(10 if os.environ.get("CONTROL") else 1000):
        session = cluster.session()
        session.tell(b"Q", f"SUBSCRIBE (SELECT sum(amount) FROM sales WHERE id % 5000 <> {n})\0".encode())
        sockets.register(session.sock, selectors.EVENT_READ, session)
    follow(3)
    writer.query("INSERT INTO sales SELECT g, g FROM generate_series(1, 300000) g")
    follow(35)
    if errors["57P03"]:
        raise Short(f"streams ended with {dict(errors)}")
    return dict(errors)


bar(check)

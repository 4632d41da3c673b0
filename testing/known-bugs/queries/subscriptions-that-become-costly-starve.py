"""Subscriptions that were cheap when they began become more than their gateway can follow.

300 clients each follow a costly sum of their own over an empty table, which then gets 300,000 rows and keeps changing.

Right: the excess gets 53000 within 15 s of its last commit, and the others go on. CONTROL=1 has 10 clients.
"""
import collections, os, re, resource, selectors, time
from rig import Short, bar


def check(rig):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster = rig.cluster().up("--no-warm-up", "--shards", 16, memory="2g")
    writer, sockets, errors = cluster.session(1), selectors.DefaultSelector(), collections.Counter()
    heard, waits = {}, []

    def follow(seconds):
        end = time.monotonic() + seconds
        while time.monotonic() < end and not errors["57P03"]:
            for key, _ in sockets.select(0.2):
                data = key.fileobj.recv(1 << 16)
                if b"commit" in data:
                    heard[key.fd] = time.monotonic()
                for code in re.findall(rb"ERROR\0C(.{5})", data):
                    errors[code.decode()] += 1
                    if key.fd in heard:
                        waits.append(time.monotonic() - heard[key.fd])
            writer.refusal("UPDATE sales SET amount = amount + 1 WHERE id = 1")

    writer.query("CREATE TABLE sales (id int PRIMARY KEY, amount int)")
    for n in range(10 if os.environ.get("CONTROL") else 300):
        session = cluster.session()
        session.tell(b"Q", f"SUBSCRIBE (SELECT sum(amount) FROM sales WHERE md5(md5(id::text)) <> '{n}')\0".encode())
        sockets.register(session.sock, selectors.EVENT_READ, session)
        # A burst would be refused as newcomers, which is quick.
        while n - len(heard) > 50 and not errors:
            follow(0.01)
    follow(3)
    if errors or len(heard) <= n:
        raise OSError(f"only {len(heard)} streams began: {dict(errors)}")
    writer.query("INSERT INTO sales SELECT g, g FROM generate_series(1, 300000) g")
    follow(35)
    if errors["57P03"]:
        raise Short(f"streams ended with {dict(errors)}")
    if max(waits, default=0) > 15:
        raise Short(f"streams ended with {dict(errors)}, {min(waits):.1f} to {max(waits):.1f} s after their last commit")
    return dict(errors)


bar(check)

#!/usr/bin/env python3
"""The queries of subscriptions that have ended run on, and stop other subscriptions of that gateway.

Steps: an administrator subscribes to a table. A reader sets statement_timeout to 1 s, subscribes four times in turn to a count of a
cross join, and gets 57014 each time.
The reader disconnects. The administrator inserts a row.
Right: the row reaches the subscriber within seconds. "A slow subscriber never delays another subscriber" (docs/subscribe.md).
"""
import contextlib, re, struct, time
from guarded import kill_at_exit, start
from rig import Session, Short, bar, exactly


def stream(session, seconds):
    """Returns the rows and errors that arrive in that time, or until the portal is suspended."""
    seen, deadline = [], time.monotonic() + seconds
    with contextlib.suppress(TimeoutError):
        while (left := deadline - time.monotonic()) > 0:
            session.sock.settimeout(left)
            kind, size = struct.unpack(">ci", exactly(session.sock, 5))
            session.sock.settimeout(10)
            body = exactly(session.sock, size - 4)
            if kind in b"DE":
                seen.append(re.sub(rb"[^ -~]+", b" ", body).decode().strip())
            if kind in b"sE":
                break
    return seen


def check(rig):
    cluster, admin = start(
        rig, "CREATE USER reader", "CREATE TABLE t (id int PRIMARY KEY, v text)",
        "INSERT INTO t SELECT g, 'v' || g FROM generate_series(1, 20000) g", "GRANT SELECT ON t TO reader", "CREATE TABLE watched (v text)")
    kill_at_exit(rig, cluster)
    subscriber = cluster.session()
    subscriber.tell(b"Q", b"SUBSCRIBE watched\0")
    stream(subscriber, 2)
    reader = Session(cluster.port, {"user": "reader"})
    reader.query("SET statement_timeout = '1s'")
    for i in range(4):
        reader.refusal(f"SUBSCRIBE (SELECT count(*) + {i} FROM t a, t b, t c)")
    reader.sock.close()
    admin.query("INSERT INTO watched VALUES ('news')")
    seen = stream(subscriber, 25)
    if not any("news" in row for row in seen):
        raise Short("another user's subscription did not get a row in 25 s; last it got: " + (seen[-1] if seen else "nothing"))
    return "the row arrived"


bar(check)

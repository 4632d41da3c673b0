"""After SET ROLE, a cursor and a subscription at a pin go on showing the rows of a role that their login has lost.

Steps: a view filters by pg_has_role(session_user, …). bo runs SET ROLE reader, pins an epoch and declares a cursor. He loses the role hr,
and then fetches, and subscribes at the pin.
Right: no rows, or 42501. A lost role counts "even in open transactions and under pins", and "ends cursors and subscriptions"
(docs/security.md). CONTROL=1 leaves SET ROLE out.
"""
import time
from rig import Short, bar, parts
from wirelib import CONTROL, Wire, start


def check(rig):
    cluster, admin = start(
        rig, "CREATE ROLE hr", "CREATE ROLE reader", "CREATE USER bo IN ROLE hr, reader", "CREATE TABLE pay (team text, salary text)",
        "INSERT INTO pay VALUES ('hr', 'EUR 900000')", "CREATE VIEW visible AS SELECT salary FROM pay WHERE pg_has_role(session_user, team, 'member')",
        "GRANT SELECT ON visible TO reader")
    fetcher, subscriber = Wire(cluster.port, "bo"), Wire(cluster.port, "bo")
    for session in () if CONTROL else (fetcher, subscriber):
        session.query("SET ROLE reader")
    subscriber.query(f"SET read_epoch = {subscriber.query('SELECT pin_epoch()')[0]}; SET statement_timeout = '3s'")
    fetcher.query("BEGIN; DECLARE c CURSOR FOR SELECT * FROM visible")
    admin.query("REVOKE hr FROM bo")

    def discreet(answer):
        if "900000" in str(answer):
            raise Short("bo got the salary")
        return "bo got no salary"

    def subscribe():
        subscriber.tell(b"Q", b"SUBSCRIBE visible\0")
        time.sleep(4)
        return discreet(subscriber.sock.recv(1 << 16))

    return parts({"query": lambda: discreet(subscriber.outcome("SELECT * FROM visible")), "cursor": lambda: discreet(fetcher.outcome("FETCH ALL c")), "subscription": subscribe})


bar(check)

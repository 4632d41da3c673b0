"""One user with no special right still pushes her own changes out of the audit log within minutes.

Steps: ann drops a table, and makes nearly 10,000 other changes. She then causes a few less of each of three kinds of failure: refused DDL,
logins of an unknown name, and logins of a role that has none. The log grows to 30,000 rows, and she is its largest author.
Right: the log still has the DROP. Failures must not push out a change of the last hour (docs/security.md).
CONTROL=1 leaves the failures out.
"""
import contextlib, time
from rig import Short, SqlError, bar
from wirelib import CONTROL, Wire, start


def check(rig):
    cluster, admin = start(rig, "CREATE USER ann", "CREATE ROLE team", "CREATE SCHEMA AUTHORIZATION ann")
    ann, began = Wire(cluster.port, "ann"), time.monotonic()
    ann.query("CREATE TABLE ledger (n int)"), ann.query("DROP TABLE ledger"), ann.query("CREATE TABLE scrap (n int)")
    for _ in range(10):
        ann.query("COMMENT ON TABLE scrap IS 'x';" * 999)
    count = lambda condition: int(admin.read(f"SELECT count(*) FROM tidemark.audit_log WHERE {condition}")[0])
    failures = {"user_name = 'ann' AND outcome <> 'ok'": lambda: ann.query("CREATE ROLE r"),
                "user_name IS NULL": lambda: Wire(cluster.port, "nobody"), "user_name = 'team'": lambda: Wire(cluster.port, "team")}
    for condition, fail in () if CONTROL else failures.items():
        while count(condition) < 6800 and time.monotonic() < began + 240:
            for _ in range(400):
                with contextlib.suppress(SqlError):
                    fail()
                time.sleep(0.002)
    figures = f"after {time.monotonic() - began:.0f} s the log has {count('true')} rows"
    if not count("object = 'ann.ledger' AND action = 'DROP TABLE'"):
        raise Short(figures + ", and the DROP is gone")
    return figures + ", and still the DROP"


bar(check)

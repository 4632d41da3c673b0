"""A cursor's error quotes a hidden row, after its user has lost the right to that row.

Steps: ann may read `pay` and a view whose filter fails on one of its rows. She declares a cursor over the view, loses `pay`, and fetches.
Right: the error lacks the value, as a query's does (docs/security.md, Rights). CONTROL=1 revokes before the DECLARE.
"""
from rig import Short, bar
from wirelib import CONTROL, Wire, start


def check(rig):
    cluster, admin = start(
        rig, "CREATE USER ann", "CREATE TABLE pay (name text, salary text)", "INSERT INTO pay VALUES ('ann', '10'), ('boss', 'EUR 900000')",
        "CREATE VIEW juniors AS SELECT name FROM pay WHERE salary::int < 100", "GRANT SELECT ON juniors, pay TO ann")
    ann, revoke = Wire(cluster.port, "ann"), "REVOKE SELECT ON pay FROM ann"
    if CONTROL:
        admin.query(revoke)
    ann.query("DECLARE c CURSOR WITH HOLD FOR SELECT * FROM juniors")
    admin.query(revoke)
    error = ann.outcome("FETCH ALL c")
    if "900000" in str(error):
        raise Short(f"ann got: {error}")
    return f"ann got: {error}"


bar(check)

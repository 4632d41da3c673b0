"""A suspended portal goes on after its REVOKE, once the table of that REVOKE has been dropped.

Steps: ann opens a portal on `salaries`, and fetches ten rows. An administrator revokes her right to `salaries`.
The administrator drops it, and she asks for the rest.
Right: 42501, since a lost right "ends cursors, suspended portals and subscriptions" (docs/security.md). CONTROL=1 leaves the DROP out.
"""
from rig import Short, bar
from wirelib import CONTROL, Wire, start


def check(rig):
    cluster, admin = start(rig, "CREATE USER ann", "CREATE SCHEMA AUTHORIZATION ann",
                           "CREATE TABLE salaries AS SELECT i FROM generate_series(1, 50000) AS i", "GRANT SELECT ON salaries TO ann")
    ann = Wire(cluster.port, "ann")
    ann.query("BEGIN")
    ann.bind("p", "SELECT * FROM salaries").execute("p", 10).sync()
    admin.query("REVOKE ALL ON salaries FROM ann")
    if not CONTROL:
        admin.query("DROP TABLE salaries")
    rest = ann.execute("p").sync()
    if isinstance(rest, list):
        raise Short(f"ann got {len(rest)} more rows of salaries after the REVOKE")
    return f"the portal gave {rest}"


bar(check)

"""A transaction truncates and writes a table long after its user's rights to that table were revoked.

Steps: ann sends BEGIN, CREATE MATERIALIZED VIEW over a source with a long history, TRUNCATE and INSERT on `ledger`, and COMMIT. During the
backfill, an administrator revokes her rights to `ledger`, and then adds a row to it.
Right: the commit gives 42501, since a lost right "fails commits and backfills that need it" (docs/security.md). Or the REVOKE is refused.
CONTROL=1 revokes just before the COMMIT.
"""
import time
from concurrent.futures import ThreadPoolExecutor
from rig import Short, bar, until
from wirelib import CONTROL, Wire, start


def check(rig):
    cluster, admin = start(
        rig, "CREATE USER ann", "CREATE SCHEMA AUTHORIZATION ann", "CREATE TABLE ledger (note text)", "GRANT INSERT, TRUNCATE ON ledger TO ann",
        f"CREATE SOURCE orders (item_id bigint) WITH (connector = 'marketplace', stream = 'orders', items = '300', rate = '20000', start = '{int(time.time() - 900) * 1000}')",
        "GRANT SELECT ON orders TO ann")
    ann, revoke = Wire(cluster.port, "ann", timeout=280), "REVOKE ALL ON ledger FROM ann"
    ann.query("BEGIN; CREATE MATERIALIZED VIEW sold AS SELECT item_id, count(*) FROM orders GROUP BY 1; TRUNCATE ledger; INSERT INTO ledger VALUES ('by ann')")
    if CONTROL:
        admin.query(revoke)
    with ThreadPoolExecutor() as pool:
        commit = pool.submit(ann.outcome, "COMMIT")
        until(lambda: commit.done() or admin.read("SELECT * FROM tidemark.builds"), 30, 0.02)
        if refusal := admin.refusal(revoke):
            return f"the REVOKE gave {refusal}"
        admin.read("INSERT INTO ledger VALUES ('after the revoke')")
        before, began = admin.read("SELECT * FROM ledger"), time.monotonic()
        outcome = commit.result()
    after = admin.read("SELECT * FROM ledger")
    if after != before:
        raise Short(f"ledger had {before} after the REVOKE; {time.monotonic() - began:.1f} s later ann's commit succeeded, and it has {after}")
    if outcome == []:
        raise OSError("the backfill ended before the REVOKE")
    return f"the commit gave {outcome}"


bar(check)

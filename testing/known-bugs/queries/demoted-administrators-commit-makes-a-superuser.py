"""An administrator's transaction makes a superuser after her demotion was confirmed.

Steps: boss sends BEGIN, CREATE USER … SUPERUSER, an INSERT of 3 million rows, and COMMIT. While those are applied, another
administrator runs ALTER USER boss NOSUPERUSER, and then lists the superusers.
Right: that list is final, since a lost role "fails commits and backfills that need it" (docs/security.md). Or the demotion is refused,
or waits for the commit. CONTROL=1 demotes her just before the COMMIT.
"""
import time
from concurrent.futures import ThreadPoolExecutor
from rig import Short, bar, until
from wirelib import CONTROL, Wire, start

SUPERUSERS = "SELECT rolname FROM pg_roles WHERE rolsuper ORDER BY 1"


def check(rig):
    cluster, admin = start(rig, "CREATE USER boss SUPERUSER", "CREATE TABLE ballast (i int)", "GRANT ALL ON ballast TO PUBLIC")
    boss, demote = Wire(cluster.port, "boss", timeout=280), "ALTER USER boss NOSUPERUSER"
    boss.query("BEGIN; CREATE USER spare SUPERUSER; INSERT INTO ballast SELECT i FROM generate_series(1, 3000000) i")
    if CONTROL:
        admin.query(demote)
    with ThreadPoolExecutor() as pool:
        commit = pool.submit(boss.outcome, "COMMIT")
        until(lambda: commit.done() or admin.read("SELECT 1 FROM tidemark.relations WHERE name = 'ballast' AND state = 'behind'"), 120, 0.02)
        if refusal := admin.refusal(demote):
            return f"the demotion gave {refusal}"
        before, began = admin.read(SUPERUSERS), time.monotonic()
        outcome = commit.result()
    after = admin.read(SUPERUSERS)
    if after != before:
        raise Short(f"the superusers were {before} after the demotion; {time.monotonic() - began:.1f} s later her commit succeeded, and they are {after}")
    return f"the superusers stay {after}; the commit gave {outcome or 'COMMIT'}"


bar(check)

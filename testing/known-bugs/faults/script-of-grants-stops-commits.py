"""One transaction that gives some users all tables, a statement each, stops all commits.

Steps: 500 tables each have a writer of their own, and 1,000 users may read all. One transaction runs GRANT SELECT ON ALL TABLES for each
of 100 more users, as `psql -1` would, while another session writes single rows.
Right: no write takes 2 s or fails, and no node dies. Or the transaction is refused. CONTROL=1 names the 100 users in one statement.
"""
import os, time
from concurrent.futures import ThreadPoolExecutor
from rig import Short, bar
from wirelib import CONTROL, Wire, start

GRANT = "GRANT SELECT ON ALL TABLES IN SCHEMA public TO "


def several(form, first, count, between="; "):
    return between.join(form.format(i=i) for i in range(first, first + count))


def check(rig):
    cluster, admin = start(rig, *(several("CREATE TABLE t{i} (id int); CREATE USER own{i}; GRANT INSERT ON t{i} TO own{i}", first, 100) for first in range(0, 500, 100)),
                           several("CREATE USER u{i}", 0, 1100), GRANT + several("u{i}", 0, 1000, ", "), nodes=int(os.environ.get("NODES", 3)))
    script, slowest, errors, began = Wire(cluster.port, timeout=280), 0, set(), time.monotonic()
    with ThreadPoolExecutor() as pool:
        done = pool.submit(script.outcome, GRANT + several("u{i}", 1000, 100, ", ") if CONTROL else "BEGIN; " + several(GRANT + "u{i}", 1000, 100) + "; COMMIT")
        while not done.done() or time.monotonic() < began + 5:
            sent = time.monotonic()
            if error := admin.refusal("INSERT INTO t0 VALUES (1)"):
                errors.add(str(error)[:80])
            slowest = max(slowest, time.monotonic() - sent)
            time.sleep(0.1)
    seen = f"the grants gave {done.result() or 'ok'} after {time.monotonic() - began:.0f} s, and the slowest write took {slowest:.1f} s"
    if slowest > 2 or errors or cluster.deaths():
        raise Short(f"{seen}; errors: {errors or None}; deaths: {cluster.deaths()}")
    return seen


bar(check)

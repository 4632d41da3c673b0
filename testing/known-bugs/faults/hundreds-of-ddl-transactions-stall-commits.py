"""A few hundred clients that each send `CREATE TABLE IF NOT EXISTS ...; INSERT ...` stall all commits on busy processors.

Steps: the table exists already. 300 clients connect, as the workers of a service that has just been deployed, and each sends once, at
the same time, `CREATE TABLE IF NOT EXISTS starts (worker int); INSERT INTO starts VALUES (i)`. There is no fault. Another client
writes to an unrelated table all the while.

Right: the transactions commit, or some are refused with a retryable error, and the other client's writes go on: none takes over 5 s
(the promise is 2 s). CONTROL=1 sends the same two statements as two strings, so that they are two transactions.

It holds on three idle CPUs. To see it fail, confine it to one and set AGE=22, since no link counts against a process in its first 20 s.
"""
import collections
import os
import threading
import time

from rig import Short, bar

CONTROL = os.environ.get("CONTROL") == "1"
CLIENTS, PATIENCE = int(os.environ.get("CLIENTS", 300)), 150
CREATE = "CREATE TABLE IF NOT EXISTS starts (worker int)"


def check(rig):
    cluster = rig.cluster().up()
    other, outcomes = cluster.session(timeout=PATIENCE), collections.Counter()
    other.query(f"{CREATE}; CREATE TABLE unrelated (i int)")
    time.sleep(int(os.environ.get("AGE", 0)))
    sessions, gate = [cluster.session(i % 3, timeout=PATIENCE) for i in range(CLIENTS)], threading.Barrier(CLIENTS)

    def start(i):
        gate.wait()
        insert = f"INSERT INTO starts VALUES ({i})"
        try:
            error = sessions[i].refusal(CREATE) or sessions[i].refusal(insert) if CONTROL else sessions[i].refusal(f"{CREATE}; {insert}")
            outcomes[error.code if error else "ok"] += 1
        except OSError:
            outcomes["no answer"] += 1

    threads = [threading.Thread(target=start, args=(i,), daemon=True) for i in range(CLIENTS)]
    for thread in threads:
        thread.start()
    began = confirmed = time.monotonic()
    longest, calm = 0, 0
    while calm < 20 and time.monotonic() < began + PATIENCE:
        error = other.refusal("INSERT INTO unrelated VALUES (1)")
        longest = max(longest, time.monotonic() - confirmed)
        confirmed = confirmed if error else time.monotonic()
        calm = 0 if error or any(thread.is_alive() for thread in threads) else calm + 1
        time.sleep(0.05)
    summary = f"the longest time without a commit of the other client was {longest:.1f} s; the {CLIENTS} clients got {dict(outcomes)}"
    if longest > 5 or cluster.deaths():
        raise Short(f"{summary}; {cluster.logged('Starting generation') - 1} recoveries; {cluster.deaths() or 'no node died'}")
    return summary


bar(check)

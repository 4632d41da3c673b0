"""A table's owner gets "permission denied" for a lone SELECT, while another session swaps the table for a new one of the same name.

Steps: for 60 s, ann rebuilds her table by CREATE, DROP and RENAME in one transaction, and eight sessions of hers count its rows.
Right: each read has the old table or the new one, or gets a code that clients retry. 42501 is none. CONTROL=1 reads as `tidemark`.
"""
import time
from concurrent.futures import ThreadPoolExecutor
from rig import Short, bar
from wirelib import CONTROL, Wire, start


def check(rig):
    cluster, _ = start(rig, "CREATE USER ann", "CREATE SCHEMA AUTHORIZATION ann", nodes=3)
    ann, denials, deadline, swaps = Wire(cluster.port, "ann"), [], time.monotonic() + 60, 0
    ann.query("CREATE TABLE prices AS SELECT 1 AS n")
    goes_on = lambda: not denials and time.monotonic() < deadline

    def read(number):
        reader = Wire(cluster.port + 10 * (number % 3), "tidemark" if CONTROL else "ann")
        while goes_on():
            if (error := reader.refusal("SELECT count(*) FROM ann.prices")) and error.code not in ("57P03", "53000", "40001"):
                denials.append(error)

    with ThreadPoolExecutor(8) as pool:
        reads = [pool.submit(read, number) for number in range(8)]
        while goes_on():
            swaps += not ann.refusal("CREATE TABLE fresh AS SELECT 1 AS n; DROP TABLE prices; ALTER TABLE fresh RENAME TO prices")
        [each.result() for each in reads]
    if denials:
        raise Short(f"after {swaps} swaps, a read gave {denials[0]}")
    return f"all reads were answered beside {swaps} swaps"


bar(check)

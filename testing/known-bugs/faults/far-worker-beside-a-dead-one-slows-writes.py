"""With one of three nodes down and another far away, a small write takes many round trips.

Steps: kill a node that does not lead. All links of the other such node then take 350 ms each way. Insert five rows, one by one.
Right: the median insert takes under 3.5 s, which is five round trips. CONTROL=1 leaves the third node running.
"""
import os, statistics, time
import far_links
from rig import Session, Short, bar


def check(rig):
    ports, nodes, (leader, far, third) = far_links.start(rig)
    sql = Session(ports[leader])
    sql.read("CREATE TABLE t (n int)")
    if not os.environ.get("CONTROL"):
        nodes[third].kill()
    far_links.move_away(far, 35)
    time.sleep(15)
    seconds = []
    for n in range(5):
        began = time.monotonic()
        sql.refusal(f"INSERT INTO t VALUES ({n})")
        seconds.append(time.monotonic() - began)
    seen = f"the median insert takes {statistics.median(seconds):.1f} s"
    if statistics.median(seconds) > 3.5:
        raise Short(seen)
    return seen


bar(check)

"""A gateway that is cut from the leading coordinator confirms no write, although the third node reaches both.

Steps: cut the two nodes that do not lead from each other, which moves the lead of writes to the leader's node.
Then move the cut, to between the leader and one of them. After 10 s, insert a row through each gateway.
Right: all three are confirmed. CONTROL=1 keeps the first cut.
"""
import os, time
import far_links
from rig import Session, Short, bar, until


def check(rig):
    ports, _, (leader, far, third) = far_links.start(rig)
    sessions = {node: Session(ports[node]) for node in (leader, third, far)}
    sessions[leader].read("CREATE TABLE t (n int)")

    def refusals():
        return {f"n{node}": str(error) for node, sql in sessions.items() if (error := sql.refusal("INSERT INTO t VALUES (1)"))}

    far_links.cuts.append({far, third})
    if not until(lambda: not refusals(), 60):
        raise OSError("writes did not resume during the first cut")
    far_links.cuts[:] = [{far, third if os.environ.get("CONTROL") else leader}]
    time.sleep(10)
    if refused := refusals():
        raise Short(f"with n{leader} cut from n{far}: {refused}")
    return "all three gateways confirm a write"


bar(check)

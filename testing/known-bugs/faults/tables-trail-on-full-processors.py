"""Tables trail by more than 2 s at 3,000 events a second, in a run of the fault checker whose processors are full.

Steps: the checker starts three nodes, a broker and its clients on four processors, and drains one node.
Right: it finds every promise kept.
"""
import os, subprocess
from rig import Short, bar


def check(rig):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
    run = subprocess.run(["bin/tidemark", "check", "local", "--changes", "--writers=1", "--seed=9102", "--rate=3000", "--keys=2000", "--memory=2g",
                          "--faults=1", "--kinds=drain", f"--base-port={rig.base}", f"--dir={rig.folder}/run"], capture_output=True, text=True)
    if broken := [" ".join(line.split()) for line in run.stdout.splitlines() if "BROKEN" in line]:
        raise Short("; ".join(broken))
    run.check_returncode()
    return "every promise was kept"


bar(check)

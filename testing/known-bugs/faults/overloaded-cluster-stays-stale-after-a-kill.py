#!/usr/bin/env python3
"""After one kill, a cluster whose processors are overloaded takes too long to commit or to be fresh again.

Steps: the checker starts three nodes, a broker and its clients on four processors, and kills one node.
Right: it finds the promise of recovery kept.
"""
import os
import subprocess

from rig import Short, bar


def check(rig):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
    run = subprocess.run(["bin/tidemark", "check", "local", "--seed=44011", "--rate=20000", "--faults=1", "--kinds=kill", "--memory=2g",
                          f"--base-port={rig.base}", f"--dir={rig.folder}/run"], capture_output=True, text=True)
    verdicts = [" ".join(line.split()) for line in run.stdout.splitlines() if line.startswith("Recovery")]
    if not verdicts:
        raise OSError(run.stderr[-300:])
    if "BROKEN" in verdicts[0]:
        raise Short(verdicts[0])
    return verdicts[0]


bar(check)

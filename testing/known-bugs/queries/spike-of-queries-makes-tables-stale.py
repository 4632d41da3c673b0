"""A spike of queries on the nodes' own cores must leave the tables fresh, and its excess be refused quickly.

It measures time, so give it 32 processors and 60 GB of memory that nothing else uses.

Steps: the benchmark `spike`, with six nodes on 12 cores.
Right: the tables trail by at most 2 s, and each try gets its rows or its refusal within 50 ms at p99.
"""
import subprocess
from rig import Short, bar


def check(rig):
    run = subprocess.run(["bin/tidemark", "bench", "overload", "spike", "--rate=1500000", "--connections=4800", "--nodes=6", "--engine-cores=12",
                          "--samples=0", "--warmup=50", f"--dir={rig.folder}", f"--plot={rig.folder}/spike.svg"], capture_output=True, text=True)
    targets = [" ".join(line.split()) for line in run.stdout.splitlines() if line.split()[:1] in (["met"], ["MISSED"])]
    if not targets:
        raise OSError("the benchmark did not end: " + run.stdout[-500:] + run.stderr[-500:])
    if run.returncode:
        raise Short("; ".join(targets))
    return "; ".join(targets)


bar(check)

#!/usr/bin/env python3
"""run.py FOLDER OPTIONS: runs the main job with the trace, and samples the nodes' threads."""
import glob, json, os, re, subprocess, sys, time

folder = sys.argv[1]
os.makedirs(folder)
bench = subprocess.Popen(['bin/tidemark', 'bench', 'marrowgate', *sys.argv[2:]], stderr=subprocess.STDOUT,
                         stdout=open(folder + '/bench.txt', 'w'), env={**os.environ, 'TRACE_DIR': folder})
names = {}
with open(folder + '/threads', 'w') as out:
    while bench.poll() is None:
        threads, at = {}, time.monotonic_ns()
        for file in glob.glob(folder + '/*.trace'):
            pid = int(os.path.basename(file)[:-6])
            try:
                if pid == bench.pid:
                    continue
                rest = os.sched_getaffinity(0) - os.sched_getaffinity(pid)
                if rest:
                    os.sched_setaffinity(0, rest)
                tids = os.listdir(f'/proc/{pid}/task')
            except OSError:
                continue
            for tid in tids:
                try:
                    if tid not in names or names[tid][1] > at - 10**9:
                        name = re.sub(r'[-#]?\d+', '', open(f'/proc/{pid}/task/{tid}/comm').read().strip())
                        names[tid] = name, names.get(tid, (0, at))[1]
                    threads[tid] = names[tid][0], *map(int, open(f'/proc/{pid}/task/{tid}/schedstat').read().split()[:2])
                except OSError:
                    pass
        print(json.dumps([at, threads]), file=out)
        time.sleep(0.1)
sys.exit(bench.returncode)

#!/usr/bin/env python3
"""A replica whose largest segment takes over 3 s to flush is never transferred, so a node that lost its disk never catches up.

Needs gcc, for a small library that makes fsync take as long as a disk of 100 MB/s needs for the file's unflushed bytes.

Steps: three nodes of 512 MiB hold a table of about 500 MB, which has spilled into several segments. The cluster is idle. Kill
one node, empty its folder, and start it again, on a disk that writes 100 MB/s. Copying all its data takes that disk about 6 s.
Right (P58, docs/guarantees.md: "It catches up from the others"): the node is ready, with all replicas in sync, within 60 s.
The script allows 90 s. With CONTROL=1 the disk flushes at once.
"""
import os, shutil, subprocess, time, urllib.request
from rig import Session, Short, bar, until

RATE, STEP, LARGEST = 100_000_000, 2000, 420_000_000
SLOW_DISK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
static long unflushed[65536];
#define WRITE(name) ssize_t name(int fd, const void *bytes, size_t size, off_t at) { \
  ssize_t done = ((ssize_t (*)(int, const void *, size_t, off_t)) dlsym(RTLD_NEXT, #name))(fd, bytes, size, at); \
  if (done > 0) unflushed[fd & 65535] = (at ? unflushed[fd & 65535] : 0) + done; \
  return done; }
WRITE(pwrite) WRITE(pwrite64)
int fdatasync(int fd) {
  usleep(1e6 * unflushed[fd & 65535] / RATE);
  unflushed[fd & 65535] = 0;
  return ((int (*)(int)) dlsym(RTLD_NEXT, "fdatasync"))(fd);
}
"""


def check(rig):
    library = rig.folder / "slow-disk.so"
    subprocess.run(["gcc", "-w", "-shared", "-fPIC", f"-DRATE={RATE}", "-o", library, "-x", "c", "-", "-ldl"], input=SLOW_DISK, text=True, check=True)
    coordinators = ",".join(f"n{i}=127.0.0.1:{rig.base + 10 * i + 1}" for i in range(3))

    def start(i, *options, **environment):
        port = rig.base + 10 * i
        return rig.spawn(f"n{i}", ["bin/tidemark", "node", "--name", f"n{i}", "--machine", f"m{i}", "--cluster-id", "slow", "--data-dir", rig.folder / f"n{i}",
                                   "--no-warm-up", "--memory", "512m", "--sql", port, "--listen", port + 1, "--http", port + 2,
                                   "--coordinators", coordinators, *options], env={**os.environ, **environment})

    def is_ready(i):
        try:
            return urllib.request.urlopen(f"http://127.0.0.1:{rig.base + 10 * i + 2}/ready", timeout=5).status == 200
        except OSError:
            return False

    def segments(i):
        sizes = []
        for file in (rig.folder / f"n{i}").rglob("*.segment"):
            try:
                sizes.append(file.stat().st_size)
            except OSError:
                pass
        return sorted((size for size in sizes if size > 1_000_000), reverse=True) or [0]

    nodes = [start(i, "--create-cluster") for i in range(3)]
    if not until(lambda: all(map(is_ready, range(3))), 90):
        raise OSError("the cluster did not start")
    session, rows = Session(rig.base), 0
    session.read("CREATE TABLE t (id bigint PRIMARY KEY, v text)")
    for turn in range(450):
        session.read(f"INSERT INTO t SELECT i, repeat(md5(i::text), 31) FROM generate_series({rows}, {rows + STEP - 1}) i", 60)
        rows += STEP
        if turn % 20 == 0 and all(sum(sizes) < 1.5 * rows * 1000 and sizes[0] > LARGEST and len(sizes) > 1 for sizes in map(segments, (0, 1))):
            break
    until(lambda: all(map(is_ready, range(3))), 60)
    time.sleep(5)
    print(f"{rows} rows; the other nodes' segments, in MB: {[[size // 10**6 for size in segments(i)] for i in (0, 1)]}", flush=True)

    nodes[2].kill()
    nodes[2].wait()
    shutil.rmtree(rig.folder / "n2")
    start(2, **({} if os.environ.get("CONTROL") else {"LD_PRELOAD": str(library)}))
    began, sizes = time.monotonic(), [0]
    while time.monotonic() - began < 90:
        if is_ready(2):
            return f"the node was in sync after {time.monotonic() - began:.0f} s"
        sizes.append(sum(segments(2)))
        time.sleep(0.3)
    thrown_away = sum(after < before / 2 and before > LARGEST / 2 for before, after in zip(sizes, sizes[1:]))
    raise Short(f"after 90 s the node is not in sync; it has fetched the replica and thrown it away {thrown_away} times; "
                f"{session.read('SELECT name, state, copies_in_sync FROM tidemark.nodes')}")


bar(check)

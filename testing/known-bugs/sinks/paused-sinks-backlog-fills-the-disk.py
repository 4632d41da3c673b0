"""One node on a tmpfs of 400 MB. A table of 200 rows is updated at some MB/s, and its sink is paused. No commit may wait for the sink, and
a backlog that is about to fill the disk is deleted (P114, P115), so no small write may be refused. CONTROL=1 lets the sink run.
LAUNCHER names another build. It needs the right to mount a tmpfs."""
import os, time, shutil, subprocess, base64
from rig import WITHOUT_BUILD, Session, Short, SqlError, bar, until
from sinklib import sink, status
def check(rig):
    disk = rig.folder / "disk"; disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", disk], check=True)
    rig.cleanups.append(lambda: (time.sleep(1), subprocess.run(["umount", disk])))
    rig.start_broker()
    L = os.environ.get("LAUNCHER")
    rig.spawn("node", [L or "bin/tidemark", "node", "--name", "a", "--cluster-id", "full", "--data-dir", disk / "a", "--create-cluster", "--no-warm-up",
        "--memory", "1g", "--shards", 4, "--listen", rig.base + 1, "--sql", rig.base, "--coordinators", f"a=127.0.0.1:{rig.base + 1}"], env=WITHOUT_BUILD if L else None)
    p = rig.producer(); p.create("out"); p.create("ev"); sent = []; lag = 0
    def connect():
        try:
            s = Session(rig.base); s.read("CREATE TABLE t (id int PRIMARY KEY, v text)"); return s
        except (OSError, SqlError): return None
    s = until(connect, 60)
    s.read(rig.source("ev", "x int")); s.read("CREATE MATERIALIZED VIEW c AS SELECT count(*) n FROM ev")
    s.read(sink(rig, "out", "t", key="id"))
    if not os.environ.get("CONTROL"): s.read("ALTER SINK out PAUSE")
    began = shown = time.time(); n = 0; refused = []; stopped = None
    rate = float(os.environ.get("RATE", 2))
    while time.time() - began < (60 if os.environ.get("CONTROL") else 150) and not (stopped and time.time() - max([stopped] + refused) > 8):
        n += 1; t = time.time(); free = shutil.disk_usage(disk).free
        e = s.refusal("INSERT INTO t VALUES " + ",".join(f"({(n * 50 + i) % 200}, '{base64.b64encode(os.urandom(1500)).decode()}')" for i in range(50)) + " ON CONFLICT (id) DO UPDATE SET v = excluded.v")
        if n > 1200:
            sent.append(time.time()); p.send("ev", None, b'{"x":1}')
            seen = int(s.read("SELECT n FROM c")[0])
            lag = max(lag, time.time() - sent[seen] if seen < len(sent) else 0)
        if e: refused.append(time.time()); why = e
        if n > 1200: time.sleep(max(0, 0.1 / rate - (time.time() - t)))
        if time.time() - shown > 4:
            shown = time.time(); st = status(s, "out")
            print(f"{shown - began:.0f} s, {free >> 20} MB free, {st}, {len(refused)} refused, lag {lag:.1f}")
            if st.startswith("stopped"): stopped = stopped or shown
    if refused: raise Short(f"an unrelated view trailed by {lag:.0f} s, and updates of 50 rows were refused {len(refused)} times over {refused[-1] - refused[0]:.0f} s: {why}")
    return f"no write was refused; lag {lag:.1f} s; " + status(s, "out")
bar(check)

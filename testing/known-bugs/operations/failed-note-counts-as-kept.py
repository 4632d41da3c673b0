#!/usr/bin/env python3
"""A worker that cannot save its note reports it as kept, so coordinators' old logs lose a confirmed write unnoticed. Needs the right to mount a tmpfs.

Steps: three nodes on a file system that runs out of inodes, so that files grow but none can be created. Copy the coordinators' logs. INSERT, and kill all nodes
once it is confirmed. Free the inodes, put the copies back and start all.
Right (guarantees.md): the INSERT is not confirmed, or it is there, or the cluster stops. CONTROL=1 leaves inodes free.
"""
import contextlib, itertools, os, shutil, signal, subprocess, time
from rig import Session, Short, SqlError, bar, until


def check(rig):
    disk = rig.folder / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m,nr_inodes=2000", "tmpfs", disk], check=True)
    rig.cleanups.append(lambda: (time.sleep(1), subprocess.run(["umount", disk])))
    first = ",".join(f"n{i}=127.0.0.1:{rig.base + 5 * i + 1}" for i in range(3))

    def start(*more):
        return [rig.spawn(f"n{i}", ["bin/tidemark", "node", f"--name=n{i}", f"--machine=m{i}", "--cluster-id=x", "--no-warm-up", "--lanes=1", "--data-dir", disk / f"d{i}", "--memory=512m",
                                    "--shards=4", "--listen", rig.base + 5 * i + 1, "--sql", rig.base + 5 * i, "--coordinators", first, *more]) for i in range(3)]

    def ask(sql):
        with contextlib.suppress(OSError, SqlError):
            return Session(rig.base, timeout=10).query(sql)

    nodes = start("--create-cluster")
    until(lambda: ask("SELECT count(*) FROM tidemark.nodes WHERE state = 'up'") == ["3"], 120)
    sql = Session(rig.base)
    for statement in ("CREATE TABLE t (id int)", "INSERT INTO t VALUES (1)"):
        sql.read(statement)
    time.sleep(5)
    (disk / "filler").mkdir()
    with contextlib.suppress(OSError):
        for i in () if os.environ.get("CONTROL") else itertools.count():
            (disk / "filler" / str(i)).touch()
    [node.send_signal(signal.SIGSTOP) for node in nodes], time.sleep(0.03)
    [shutil.copytree(disk / f"d{i}/consensus", rig.folder / f"old{i}") for i in range(3)]
    [node.send_signal(signal.SIGCONT) for node in nodes]
    if error := sql.refusal("INSERT INTO t VALUES (2)"):
        return f"not confirmed: {error}"
    [node.kill() for node in nodes], [node.wait() for node in nodes]
    shutil.rmtree(disk / "filler")
    for i in range(3):
        shutil.rmtree(disk / f"d{i}/consensus"), shutil.copytree(rig.folder / f"old{i}", disk / f"d{i}/consensus")
    start()
    logged = lambda text: sum((rig.folder / f"n{i}.log").read_text().count(text) for i in range(3))
    until(lambda: logged("have seen commits") or ask("INSERT INTO t VALUES (3)") is not None, 60)
    rows = ask("SELECT id FROM t ORDER BY 1")
    if rows and "2" not in rows:
        raise Short(f"row 2 was confirmed, and the table has {rows}; {logged('cannot be saved')} notes had failed")
    return f"rows: {rows}; old logs noticed: {bool(logged('have seen commits'))}"


bar(check)

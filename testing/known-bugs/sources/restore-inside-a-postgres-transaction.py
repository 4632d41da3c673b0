#!/usr/bin/env python3
"""A continuous backup's point lies inside a large transaction of PostgreSQL. It needs PostgreSQL 15's server.

The source is paused there only to hit that moment, and the original gives the rows from before the transaction.
Right: so does the restored copy, without PostgreSQL. CONTROL=1 lets the transaction end first.
"""
import os
import shutil
import signal
import subprocess
from rig import HOST, Session, Short, SqlError, bar, until

PROGRAMS, ROWS = "/usr/lib/postgresql/15/bin", 600000


def postgres(rig):
    folder, port, user = rig.folder / "postgres", next(rig.spare_ports), "nobody" if os.geteuid() == 0 else None
    folder.mkdir(), rig.folder.chmod(0o711), user and shutil.chown(folder, user)
    subprocess.run([f"{PROGRAMS}/initdb", "-D", folder, "-U", "tidemark", "--auth=trust", "-E", "UTF8", "--no-sync"], check=True, capture_output=True, cwd=folder, user=user)
    rig.spawn("postgres", [f"{PROGRAMS}/postgres", "-D", folder, "-p", port, "-h", HOST, "-k", "", "-c", "wal_level=logical"], stop=signal.SIGQUIT, cwd=folder, user=user)
    until(lambda: not subprocess.run([f"{PROGRAMS}/pg_isready", "-q", "-h", HOST, "-p", str(port)]).returncode, 30)
    return port, Session(port, {"database": "postgres"})


def check(rig):
    (port, server), points = postgres(rig), rig.folder / "points"
    server.query("CREATE TABLE stock (id int PRIMARY KEY); INSERT INTO stock VALUES (1); CREATE TABLE moves (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE stock, moves")
    sql = rig.cluster().up("--nodes", 1, "--shards", 4, "--no-warm-up").session()
    sql.query(f"CREATE SOURCE shop WITH (connector = 'postgres', host = '{HOST}', port = '{port}', database = 'postgres', user = 'tidemark', publication = 'p')")
    sql.query("CREATE TABLE stock FROM SOURCE shop (REFERENCE public.stock); CREATE TABLE moves FROM SOURCE shop (REFERENCE public.moves)")
    sql.query("CREATE TABLE own (id int); CREATE MATERIALIZED VIEW mixed AS SELECT id FROM moves JOIN own USING (id)")
    points.mkdir(), sql.query(f"CREATE BACKUP b WITH (url = 'file://{points}')")
    server.query(f"INSERT INTO moves SELECT generate_series(1, {ROWS})")
    if os.environ.get("CONTROL"):
        until(lambda: sql.read("SELECT count(*) FROM moves") == [str(ROWS)], 60)
    elif not until(lambda: sql.read("SELECT 1 FROM tidemark.relations WHERE name = 'mixed' AND state = 'behind'"), 30, 0.01):
        raise OSError("the transaction was applied in one epoch")
    sql.query("ALTER SOURCE shop PAUSE")
    epoch, counts = sql.read("SELECT current_epoch()")[0], "SELECT (SELECT count(*) FROM stock), count(*) FROM moves"
    until(lambda: sql.read(f"SELECT 1 FROM tidemark.backups WHERE newest_epoch >= {epoch}"), 20)
    served = sql.read(counts)
    copy = rig.cluster().up("--restore", f"file://{points}", "--nodes", 1, "--no-warm-up").session()
    try:
        restored = copy.read(counts, 10)
    except SqlError as error:
        raise Short(f"the original gives {served}, and the copy {error}")
    if restored not in (["1 | 0"], [f"1 | {ROWS}"]):
        raise Short(f"the copy gives {restored}")
    return f"the copy gives {restored}"


bar(check)

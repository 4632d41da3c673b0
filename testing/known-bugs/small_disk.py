"""One node on a small disk of its own. It needs the right to mount a tmpfs."""
import subprocess, time
from rig import Session, SqlError, until


def node_on(rig, size, first_statement):
    """Returns the disk's folder, and a session that has run a statement."""
    disk = rig.folder / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", disk], check=True)
    rig.cleanups.append(lambda: (time.sleep(1), subprocess.run(["umount", disk])))
    rig.spawn("node", ["bin/tidemark", "node", "--name", "a", "--cluster-id", "full", "--data-dir", disk / "a", "--create-cluster", "--no-warm-up",
                       "--memory", "1g", "--shards", 4, "--listen", rig.base + 1, "--sql", rig.base, "--coordinators", f"a=127.0.0.1:{rig.base + 1}"])

    def connect():
        try:
            session = Session(rig.base)
            session.read(first_statement)
            return session
        except (OSError, SqlError):
            return None

    return disk, until(connect, 60)
